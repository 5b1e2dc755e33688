"""Print the bytes and the CPU time of both small sums, for 20M float32 values.

    python benchmarks/small_sums.py

Each time is the median of five calls on one core. journal/packed-sums.md holds the results.
"""

import math
import os
import statistics
import time
from collections.abc import Callable

import numpy as np
import safetensors.numpy
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from secagg.protocol.descriptor import Descriptor, RunContext
from secagg.protocol.membership import Policy, Roster, RosterEntry
from secagg.protocol.participant import Participant
from secagg.protocol.sharing import reports
from secagg.protocol.sharing.key_ring import KeyRing
from secagg.protocol.sharing.reports import SumKind
from secagg.protocol.signatures import verify_signature
from secagg.protocol.vector.bound_report import create_bound_report
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.size_report import create_size_report
from secagg.protocol.wire import encode, pack_indexes, pack_positions
from secagg.site.training import TrainedUpdate, TrainResult

PARAMETER_COUNT = 20_000_000
CASES = [(3, 24), (100, 24), (600, 24), (600, 300), (600, 4096), (6000, 24), (10_000, 24)]
"""The sample size and the tensor count."""
IDENTITY_KEY = Ed25519PrivateKey.generate()


def measure_milliseconds(function: Callable[[], object]) -> float:
    durations = []
    for _ in range(5):
        started_at = time.process_time()
        function()
        durations.append(time.process_time() - started_at)
    return 1000 * statistics.median(durations)


def create_context(sample_size: int) -> RunContext:
    public_key, digest = IDENTITY_KEY.public_key().public_bytes_raw(), bytes(32)
    sites = tuple(RosterEntry(str(index), str(index), public_key) for index in range(sample_size))
    min_survivors = max(3, sample_size - sample_size // 3)
    colluder_count = math.ceil(sample_size / 20)
    policy = Policy("", 0, digest, sample_size, min_survivors, colluder_count, 1, 3, "malicious")
    descriptor = Descriptor(
        federation_id="",
        policy_digest=digest,
        roster_digest=digest,
        attempt=1,
        base_version=0,
        base_digest=digest,
        sample=pack_indexes(range(sample_size)),
    )
    return RunContext(encode(descriptor), policy, Roster("", 0, sites))


def measure_key_verification(context: RunContext) -> float:
    """Return a member's milliseconds for the signatures and key agreements of all participants."""
    answers = [Participant(context, 0, IDENTITY_KEY).answer_keys() for _ in range(context.size)]
    rows = b"".join(item.mask_key + item.share_key + item.signature for item in answers)
    bitmap = pack_positions(range(context.size), context.size)

    def verify_keys() -> None:
        ring = KeyRing(context, verify_signature)
        for keys in ring.verify_key_list(bitmap, rows).values():
            ring.derive_share_secret(keys)

    return measure_milliseconds(verify_keys)


def print_case(sample_size: int, tensor_count: int) -> None:
    context, positions = create_context(sample_size), list(range(sample_size))
    values = np.zeros(PARAMETER_COUNT // tensor_count, np.float32)
    names = [f"tensor-{index}" for index in range(tensor_count)]
    base = Model(safetensors.numpy.save(dict.fromkeys(names, values)))
    result = TrainResult({name: values + 1 + index for index, name in enumerate(names)}, 1000)
    update = TrainedUpdate(base, result)
    secrets = dict.fromkeys(positions, os.urandom(32))

    def create_reports() -> list[np.ndarray]:
        return [
            create(base, update, sample_size)
            for create in (create_size_report, create_bound_report)
        ]

    pair = create_reports()
    layout = reports.ReportLayout(context.parameters, *map(len, pair))
    bundles = [reports.create_report_bundle(context, item, *pair, secrets) for item in positions]
    table = reports.ReportTable(layout, [(reports.encode_report_table(layout, bundles), positions)])

    def add_shares(kind: SumKind, member_index: int, senders: list[int]) -> bytes:
        statement = reports.SumStatement(context.digest, kind, pack_positions(senders, sample_size))
        ciphertexts = table.get_ciphertexts(kind, member_index, senders)
        recipient = context.committee[member_index]
        return reports.add_report_shares(context, statement, recipient, ciphertexts, secrets)

    members = range(context.parameters.threshold)
    answers = {kind: {index: add_shares(kind, index, [0]) for index in members} for kind in SumKind}
    steps: dict[str, Callable[[], object]] = {
        "measure": lambda: TrainedUpdate(base, result),
        "report": lambda: reports.create_report_bundle(context, 0, *create_reports(), secrets),
        "check": lambda: reports.verify_own_shares(
            context, 0, pair[0], pair[1], secrets, bundles[0]
        ),
        "table": lambda: reports.encode_report_table(layout, bundles),
        "add": lambda: [add_shares(kind, 0, positions) for kind in SumKind],
        "restore": lambda: [
            reports.restore_report_sum(layout, context.digest, *item) for item in answers.items()
        ],
    }
    request_bytes = sample_size * sum(map(layout.get_ciphertext_bytes, SumKind))
    print(
        f"{sample_size=} {tensor_count=} bundle_kB={layout.bundle_bytes / 1e3:.1f} "
        f"member_kB={request_bytes / 1e3:.0f} "
        f"table_MB={sample_size * layout.bundle_bytes / 1e6:.2f} "
        f"keys_ms={measure_key_verification(context):.0f}",
        *(f"{name}_ms={measure_milliseconds(step):.1f}" for name, step in steps.items()),
        flush=True,
    )


if __name__ == "__main__":
    for case in CASES:
        print_case(*case)
