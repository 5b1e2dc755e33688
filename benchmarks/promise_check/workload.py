"""Deterministic training results, and the float64 average that a version must equal."""

import hashlib
import zlib

import numpy as np

MIN_SAMPLE_COUNT = 2_000
MAX_SAMPLE_COUNT = 1_000_000
BUGGY_SITE_INDEX = 2
BUGS = ("diverged_update", "timestamp_count", "not_a_number", "exception")
BUG_INTERVAL = 3  # base versions
JUMP_VERSION = 10  # From this base version on, every update is JUMP_FACTOR times larger.
JUMP_FACTOR = 100


def create_model(parameter_count, site_count, seed):
    """Return version 0. Element i of `membership` is changed only by the site with index i.

    No site changes `backbone` or `unchanged`. Only `backbone` is declared with `init --frozen`.
    """
    generator = np.random.default_rng(seed)
    return {
        "weight": generator.standard_normal(parameter_count, dtype=np.float32),
        "membership": np.zeros(site_count, dtype=np.float64),
        "backbone": generator.standard_normal(parameter_count // 10, dtype=np.float32),
        "unchanged": generator.standard_normal(1000, dtype=np.float32),
    }


def get_site_index(site_id):
    """Return the roster index of a site that `secagg init --sites` named `site-NUMBER`."""
    return int(site_id.rpartition("-")[2]) - 1


def train_model(base, site_id, version, seed):
    """Return (trained model, sample count), which depend only on the arguments."""
    generator = np.random.default_rng([zlib.crc32(site_id.encode()), version, seed])
    sample_count = int(
        MIN_SAMPLE_COUNT * (MAX_SAMPLE_COUNT / MIN_SAMPLE_COUNT) ** generator.random()
    )
    scale = np.float32(
        generator.uniform(0.02, 0.2) * (JUMP_FACTOR if version >= JUMP_VERSION else 1)
    )
    update = (generator.random(base["weight"].shape, dtype=np.float32) - np.float32(0.5)) * scale
    membership = base["membership"].copy()
    membership[get_site_index(site_id)] += 1.0
    return {**base, "weight": base["weight"] + update, "membership": membership}, sample_count


def get_bug(site_index, version):
    """Return the item of BUGS that `site_index` has on base `version`, or None."""
    cycle, offset = divmod(version, BUG_INTERVAL)
    if site_index == BUGGY_SITE_INDEX and offset == BUG_INTERVAL - 1:
        return BUGS[cycle % len(BUGS)]
    return None


def apply_bug(bug, trained, sample_count):
    """Return the (trained model, sample count) of a trainer with `bug`, which may be None."""
    match bug:
        case "diverged_update":
            return {**trained, "weight": trained["weight"] * np.float32(1e30)}, sample_count
        case "timestamp_count":
            return trained, 1_800_000_000_000
        case "not_a_number":
            return {**trained, "weight": trained["weight"] * np.float32("nan")}, sample_count
        case "exception":
            raise RuntimeError("injected trainer bug")
    return trained, sample_count


def hash_model(model):
    """Hash the tensor values, independently of the product's file digest."""
    digest = hashlib.sha256()
    for name in sorted(model):
        digest.update(np.ascontiguousarray(model[name]))
    return digest.hexdigest()


def compare_with_average(base, published, base_version, survivors, seed):
    """Return, for each tensor, the error against float64 and the terms of its tolerance."""
    sums = {name: np.zeros(tensor.shape) for name, tensor in base.items()}
    magnitudes = dict.fromkeys(base, 0.0)
    is_touched = {name: np.zeros(tensor.shape, bool) for name, tensor in base.items()}
    min_signs = dict.fromkeys(base, 1.0)
    total_count = 0
    for site_id in survivors:
        trained, sample_count = train_model(base, site_id, base_version, seed)
        total_count += sample_count
        for name, tensor in base.items():
            update = trained[name].astype(np.float64) - tensor
            is_touched[name] |= update != 0
            min_signs[name] = min(min_signs[name], np.sign(trained[name].min()))
            sums[name] += sample_count * update
            magnitudes[name] += sample_count * float(np.abs(update).max())
    errors = {
        name: np.abs(tensor + sums[name] / total_count - published[name])
        for name, tensor in base.items()
    }
    return {
        name: {
            "error": float(error.max()),
            "error_beyond_ulp": float((error - np.spacing(np.abs(published[name]))).max()),
            "magnitude": magnitudes[name] / total_count,
            "drifted_count": int(((published[name] != base[name]) & ~is_touched[name]).sum()),
            "wrong_sign_count": int((np.sign(published[name]) < min_signs[name]).sum()),
        }
        for name, error in errors.items()
    }
