from unittest import mock

import pytest

from secagg.coordinator.worker.admission import ClientQuota


@pytest.mark.parametrize(("job_count", "max_count"), [(1, 16), (16, 76)])
def test_excess_transfers_close_the_oldest_but_never_the_control_session(job_count, max_count):
    quota = ClientQuota()
    transports = [mock.Mock(is_closing=lambda: False) for _ in range(max_count + 3)]
    quota.control_transport = transports[1]

    for transport in transports:
        quota.add_transport(transport, job_count)

    assert [index for index, item in enumerate(transports) if item.abort.called] == [0, 2, 3]
