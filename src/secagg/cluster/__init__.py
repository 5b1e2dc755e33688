"""Process supervision and etcd membership."""

from secagg.cluster.etcd_binary import find_etcd, require_etcd
from secagg.cluster.guarded_disk import accept_local_state, prepare_first_boot
from secagg.cluster.local_store import open_local_store
from secagg.cluster.status import SupervisorState, SupervisorStatus, read_supervisor_status
from secagg.cluster.supervisor import run_supervisor

__all__ = [
    "SupervisorState",
    "SupervisorStatus",
    "accept_local_state",
    "find_etcd",
    "open_local_store",
    "prepare_first_boot",
    "read_supervisor_status",
    "require_etcd",
    "run_supervisor",
]
