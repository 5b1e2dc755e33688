"""Deterministic results of the sites' functions, and the values that must follow from them."""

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
DEFAULT_JOB, MOMENTUM_JOB, PRIVATE_JOB = JOBS = ("default", "momentum", "private")
EVALUATED_JOBS = (DEFAULT_JOB, MOMENTUM_JOB)
FINGERPRINT_VALUE_COUNT = 64
TASK_VALUE_COUNT = 20_000
TASK_CLIP_NORM = 4e10  # About half the norm of a site's array `signed`.


def list_jobs(site_id):
    """Return the jobs that the site's owner names. Two sites each omit one further job."""
    omitted_job = {3: MOMENTUM_JOB, 4: PRIVATE_JOB}.get(get_site_index(site_id))
    return [job for job in JOBS if job != omitted_job]


def create_model(job, parameter_count, site_count, seed):
    """Return version 0. Element i of `membership` is changed only by the site with index i.

    No site changes `backbone` or `unchanged`. Only `backbone` is declared with `init --frozen`.
    """
    generator = np.random.default_rng([JOBS.index(job), seed])
    return {
        "weight": generator.standard_normal(parameter_count, dtype=np.float32),
        "membership": np.zeros(site_count, dtype=np.float64),
        "backbone": generator.standard_normal(parameter_count // 10, dtype=np.float32),
        "unchanged": generator.standard_normal(1000, dtype=np.float32),
    }


def get_site_index(site_id):
    """Return the roster index of a site that `secagg init --sites` named `site-NUMBER`."""
    return int(site_id.rpartition("-")[2]) - 1


def get_site_id(site_index):
    return f"site-{site_index + 1:02}"


def train_model(job, base, site_id, version, seed):
    """Return (trained model, sample count), which depend only on the arguments."""
    generator = np.random.default_rng([zlib.crc32(f"{job} {site_id}".encode()), version, seed])
    sample_count = int(
        MIN_SAMPLE_COUNT * (MAX_SAMPLE_COUNT / MIN_SAMPLE_COUNT) ** generator.random()
    )
    has_jumped = version >= JUMP_VERSION and job != PRIVATE_JOB
    scale = np.float32(generator.uniform(0.02, 0.2) * (JUMP_FACTOR if has_jumped else 1))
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


def compute_fingerprint(model):
    return float(model["weight"][:FINGERPRINT_VALUE_COUNT].sum(dtype=np.float64))


def get_clip_norm(parameter_count):
    """Return about the median norm of an update, so that only some updates are clipped."""
    return round(0.11 * (parameter_count / 12) ** 0.5, 3)


def compute_task_values(site_id, request_number):
    """The sums of `large` exceed 64 bits. Bit i of `membership` belongs to the site of index i."""
    generator = np.random.default_rng([zlib.crc32(site_id.encode()), request_number])
    return {
        "membership": 1 << get_site_index(site_id),
        "large": generator.integers(2**61, 2**63, 4).tolist(),
        "signed": generator.integers(-(10**9), 10**9, TASK_VALUE_COUNT).tolist(),
        "real": (generator.standard_normal(9) * np.logspace(-40, 40, 9)).tolist(),
    }


def is_private_request(request_number):
    return request_number % 4 == 2


def hash_values(values):
    return hashlib.sha256(repr(values).encode()).hexdigest()


def compute_evaluation_terms(job, site_id, fingerprint):
    """Return the (numerator, denominator) of a site's score for the model with `fingerprint`.

    The numerator depends on `job`, so the evaluator of another job gives a wrong score.
    """
    weight = get_site_index(site_id) + 1
    return (JOBS.index(job) + 1) * weight**2 * fingerprint, weight


def derive_average(previous, base, published, learning_rate, momentum):
    """Invert the manual's formula of the server step. Tensors with one sign are plain averages."""
    previous_weight, base_weight, weight = (
        model["weight"].astype(np.float64) for model in (previous or base, base, published)
    )
    step = weight - base_weight - momentum * (base_weight - previous_weight)
    average = np.where(weight == base_weight, weight, base_weight + step / learning_rate)
    return {**published, "weight": average}


def compare_with_average(job, base, published, average, base_version, survivors, seed):
    """Return, for each tensor, the error of `average` and the terms of its tolerance.

    `average` is `published` itself, or derived from it. A derived tensor may be off by two ulps.
    """
    sums = {name: np.zeros(tensor.shape) for name, tensor in base.items()}
    magnitudes = dict.fromkeys(base, 0.0)
    is_touched = {name: np.zeros(tensor.shape, bool) for name, tensor in base.items()}
    min_signs = dict.fromkeys(base, 1.0)
    total_count = 0
    for site_id in survivors:
        trained, sample_count = train_model(job, base, site_id, base_version, seed)
        total_count += sample_count
        for name, tensor in base.items():
            update = trained[name].astype(np.float64) - tensor
            is_touched[name] |= update != 0
            min_signs[name] = min(min_signs[name], np.sign(trained[name].min()))
            sums[name] += sample_count * update
            magnitudes[name] += sample_count * float(np.abs(update).max())
    results = {}
    for name, tensor in base.items():
        error = np.abs(tensor + sums[name] / total_count - average[name])
        ulps = np.spacing(np.abs(published[name]))
        if not np.array_equal(average[name], published[name]):
            ulps = 2 * np.maximum(ulps, np.spacing(np.abs(average[name]).astype(tensor.dtype)))
        results[name] = {
            "error": float(error.max()),
            "error_beyond_ulp": float((error - ulps).max()),
            "magnitude": magnitudes[name] / total_count,
            "drifted_count": int(((published[name] != base[name]) & ~is_touched[name]).sum()),
            "wrong_sign_count": int((np.sign(published[name]) < min_signs[name]).sum()),
        }
    return results


def flatten_update(base, model):
    names = sorted(base.keys() - {"backbone"})
    return np.concatenate([model[name].astype(np.float64) - base[name] for name in names])


def measure_noise(base, published, base_version, survivors, seed, previous_noise):
    """Return (statistics, noise) of a private version's sum less the survivors' clipped updates.

    The updates are nearly orthogonal. So a site that is missing, counted twice or not clipped
    shows in `projections`, which holds the noise's component along each site's update.
    """
    clip_norm = get_clip_norm(base["weight"].size)
    noise = flatten_update(base, published) * len(survivors)
    directions = {}
    for site_id in map(get_site_id, range(base["membership"].size)):
        trained, sample_count = train_model(PRIVATE_JOB, base, site_id, base_version, seed)
        bug = get_bug(get_site_index(site_id), base_version)
        has_failed = bug in ("not_a_number", "exception")
        if not has_failed:
            trained, _ = apply_bug(bug, trained, sample_count)
        update = flatten_update(base, trained)
        norm = np.linalg.norm(update)
        directions[site_id] = update / norm
        if site_id in survivors and not has_failed:
            noise -= update * min(1, clip_norm / norm)
    noise /= clip_norm
    statistics = compute_noise_statistics(noise, directions, previous_noise)
    statistics["is_backbone_unchanged"] = np.array_equal(base["backbone"], published["backbone"])
    return statistics, noise


def measure_task_noise(total, site_ids, request_number):
    """Return the statistics of a private sum of `signed` less the sites' clipped arrays."""
    directions = {}
    for site_id in site_ids:
        values = np.array(compute_task_values(site_id, request_number)["signed"], np.float64)
        directions[site_id] = values / np.linalg.norm(values)
    noise = np.array(total) / TASK_CLIP_NORM - sum(directions.values())
    return compute_noise_statistics(noise, directions, None)


def compute_noise_statistics(noise, directions, previous_noise):
    """`noise` is in clip norms, and `directions` has a unit vector for each site."""
    return {
        "value_count": noise.size,
        "mean": noise.mean(),
        "variance": noise.var(),
        "kurtosis": (noise**4).mean() / (noise**2).mean() ** 2,
        "correlation": 0 if previous_noise is None else np.corrcoef(noise, previous_noise)[0, 1],
        "projections": {site_id: noise @ vector for site_id, vector in directions.items()},
    }
