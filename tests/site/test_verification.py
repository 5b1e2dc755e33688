from unittest.mock import Mock

import pytest

from secagg.errors import ProtocolError
from secagg.site.models.verification import VerificationCache


@pytest.mark.parametrize(
    ("share_signatures", "expected_results"), [(True, [1, 2, 1]), (False, [1, 2, 3])]
)
def test_only_a_successful_check_with_the_same_key_is_shared(share_signatures, expected_results):
    cache = VerificationCache(share_signatures=share_signatures)
    check = Mock(side_effect=[ProtocolError("invalid"), 1, 2, 3])

    with pytest.raises(ProtocolError):
        cache.run_check("first", check)

    assert [cache.run_check(key, check) for key in ("first", "second", "first")] == expected_results
