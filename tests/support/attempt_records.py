from secagg.protocol.operations import AttemptRecord
from secagg.protocol.wire import pack_indexes


def create_record(attempt, indexes_by_reason, **values):
    return AttemptRecord(
        attempt=attempt,
        base_version=0,
        opened_at=0.0,
        ended_at=1.0,
        sampled_count=20,
        survivor_count=5,
        exclusions={reason: pack_indexes(items) for reason, items in indexes_by_reason.items()},
        mask_degree=4,
        **values,
    )
