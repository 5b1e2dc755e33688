import pytest

from tests.support.replica_group import create_replicas


@pytest.fixture
def replicas(tmp_path):
    with create_replicas(tmp_path) as replicas:
        yield replicas
