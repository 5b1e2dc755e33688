"""The alliance's sizes and rates, in a view that has only the fields that ingest reads."""

from types import SimpleNamespace

import numpy as np

from secagg.coordinator.ingest.state import IngestState
from secagg.protocol.settings import Settings

SETTINGS = Settings()
SAMPLE_SIZE = 200
SIZE = 80_000_000
SLOW_RATE, MEDIUM_RATE, FAST_RATE = 250_000, 625_000, 125_000_000
NARROW_SLOT = SAMPLE_SIZE - 1


def create_view(closed_slots=(), size=SIZE):
    open_slots = np.ones(SAMPLE_SIZE, np.bool_)
    open_slots[list(closed_slots)] = False
    return SimpleNamespace(
        attempt=SimpleNamespace(settings=SETTINGS, upload_deadline=570.0),
        context=SimpleNamespace(size=SAMPLE_SIZE),
        upload_format=SimpleNamespace(
            sum_size=SIZE,
            get_upload_size=lambda slot: size,
            is_narrow=lambda slot: slot == NARROW_SLOT,
        ),
        open_slots=open_slots,
    )


def create_state(free_size=10**12, **options):
    state = IngestState(create_view(**options))
    state.set_free_size(free_size)
    return state


def receive_prefix(state, slot, rate, size, now=0.0):
    assert state.reserve_upload(slot, rate, now)
    state.record_progress(slot, size, size, now)
    state.record_file_size(slot, size, now)
