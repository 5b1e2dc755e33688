"""Every backend that this CPU supports, against the definitions and the library backend."""

import math
import mmap
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from hypothesis import example, given, settings
from hypothesis import strategies as st

from secagg.errors import ConfigurationError
from secagg.protocol import kernel
from secagg.protocol.kernel import backends, library

BACKENDS = backends.list_backends()
NATIVE_NAMES = [name for name in BACKENDS if name != "library"]
SEED = bytes(range(16))

quick_settings = settings(max_examples=100, derandomize=True, deadline=None, database=None)
lengths = st.integers(0, 300) | st.integers(0, 70_000)
# Offsets just below a power of two cross the page, tile and counter carry boundaries.
offsets = st.integers(0, 2**63 - 1) | st.builds(
    lambda exponent, distance: max(0, 2**exponent - distance),
    st.integers(0, 63),
    st.integers(1, 300),
)
random_seeds = st.integers(0, 2**32)


@pytest.fixture(params=BACKENDS, scope="class")
def backend(request):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(kernel, "_backend", BACKENDS[request.param])
        yield


def create_array(generator, length, dtype):
    """Return a writable array of uniform values with a random alignment."""
    byte_offset = int(generator.integers(8))
    buffer = bytearray(generator.bytes(byte_offset + length * np.dtype(dtype).itemsize))
    return np.frombuffer(buffer, dtype, length, byte_offset)


def expand_mask(seed, word_count, word_offset=0):
    words = np.zeros(word_count, np.uint32)
    kernel.add_masks(words, word_offset, seed, b"")
    return words.tobytes()


def encrypt_counters(seed, byte_offset, byte_count):
    """Return keystream bytes, computed in ECB mode from explicit counter blocks."""
    first_block, skipped_bytes = divmod(byte_offset, 16)
    counters = b"".join((first_block + i).to_bytes(16, "big") for i in range(byte_count // 16 + 2))
    keystream = Cipher(algorithms.AES(seed), modes.ECB()).encryptor().update(counters)
    return keystream[skipped_bytes : skipped_bytes + byte_count]


@pytest.mark.usefixtures("backend")
class TestDefinitions:
    def test_mask_matches_published_vectors(self):
        # McGrew and Viega, "The Galois/Counter Mode of Operation", appendix B. Test case 2 has a
        # zero key; its H, E(K, Y0) and E(K, Y1) are the encryptions of counters 0, 1 and 2.
        assert expand_mask(bytes(16), 12).hex() == (
            "66e94bd4ef8a2c3b884cfa59ca342b2e"
            "58e2fccefa7e3061367f1d57a4e7455a"
            "0388dace60b6a392f328c2b971b2fe78"
        )
        # Test case 3: H is the encryption of counter 0.
        key = bytes.fromhex("feffe9928665731c6d6a8f9467308308")
        assert expand_mask(key, 4).hex() == "b83b533708bf535d0aa6e52980d53b78"

    @pytest.mark.parametrize("word_offset", [0, 3, 2**18 - 5, 2**34 - 5, 2**42 - 5, 2**63 - 1])
    def test_mask_is_keystream_at_offset(self, word_offset):
        expected = encrypt_counters(SEED, 4 * word_offset, 4 * 40_001)
        assert expand_mask(SEED, 40_001, word_offset) == expected

    def test_mask_depends_on_every_seed_bit_and_on_word_order(self):
        seeds = {SEED}
        seeds |= {(int.from_bytes(SEED) ^ (1 << bit)).to_bytes(16) for bit in range(128)}
        for i in range(4):
            for j in range(i):
                seed_words = np.frombuffer(SEED, np.uint32).copy()
                seed_words[[i, j]] = seed_words[[j, i]]
                seeds.add(seed_words.tobytes())
        assert len({expand_mask(seed, 4) for seed in seeds}) == 1 + 128 + 6

    def test_subtracted_seed_cancels_added_seed(self):
        words = np.frombuffer(expand_mask(SEED, 1000, 7), np.uint32).copy()
        kernel.add_masks(words, 7, b"", SEED)
        assert not words.any()

    @pytest.mark.parametrize("fill_value", [None, 0, -1, -(2**63), 2**63 - 1])
    @pytest.mark.parametrize(("length", "index_offset"), [(0, 0), (1, 1), (40_001, 2**63 - 1)])
    def test_checksum_matches_integer_arithmetic(self, length, index_offset, fill_value):
        values = create_array(np.random.default_rng(1), length, np.int64)
        if fill_value is not None:
            values[:] = fill_value
        keystream = np.frombuffer(encrypt_counters(SEED, 8 * index_offset, 8 * length), "<u8")
        pairs = zip(keystream.tolist(), values.tolist(), strict=True)
        expected = sum(word % 2**61 * value for word, value in pairs) % (2**61 - 1)
        assert kernel.compute_checksum(values, index_offset, SEED) == expected

    @pytest.mark.parametrize("width", range(1, 33))
    def test_packing_matches_integer_arithmetic(self, width):
        generator = np.random.default_rng(width)
        for length in [*range(20), 255, 256, 257, 300]:
            words = create_array(generator, length, np.uint32)
            values = [word % 2**width for word in words.tolist()]
            integer = sum(value << (i * width) for i, value in enumerate(values))
            packed = kernel.pack_words(words, width)
            assert bytes(packed) == integer.to_bytes(-(-length * width // 8), "little")

            shift = int(generator.integers(32))
            total = np.full(length, 5, np.uint32)
            kernel.add_packed(total, packed, width, shift)
            assert total.tolist() == [(5 + (value << shift)) % 2**32 for value in values]

    def test_inputs_may_be_unaligned_read_only_memory_maps(self, tmp_path):
        content = np.random.default_rng(2).bytes(4096)
        (tmp_path / "input").write_bytes(content)
        with (tmp_path / "input").open("rb") as file:
            mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        values = np.frombuffer(mapping, np.int64, 511, 3)
        assert kernel.compute_checksum(values, 0, SEED) == kernel.compute_checksum(
            values.copy(), 0, SEED
        )
        words = values.view(np.uint32)
        assert kernel.pack_words(words, 13) == kernel.pack_words(words.copy(), 13)
        total = np.zeros(1023, np.uint32)
        kernel.add_packed(total, memoryview(mapping)[1:-3], 32, 0)
        assert total.tobytes() == content[1:-3]

    def test_threads_mask_disjoint_slices(self):
        words = np.zeros(8 * 50_001, np.uint32)

        def mask_slice(start):
            kernel.add_masks(words[start : start + 50_001], start, SEED, b"")

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(mask_slice, range(0, len(words), 50_001)))
        assert words.tobytes() == expand_mask(SEED, len(words))


@pytest.mark.parametrize("name", NATIVE_NAMES)
class TestNativeMatchesLibrary:
    @quick_settings
    @given(lengths, offsets, st.integers(0, 5), st.integers(0, 5), random_seeds)
    @example(20_000, 8191, 128, 257, 0)
    @example(3, 1, 20_000, 129, 0)
    def test_add_masks(self, name, length, offset, added_count, subtracted_count, random_seed):
        generator = np.random.default_rng(random_seed)
        seeds = generator.bytes(16 * added_count), generator.bytes(16 * subtracted_count)
        # The first and the last word detect a write outside the slice.
        actual = create_array(generator, length + 2, np.uint32)
        expected = actual.copy()
        BACKENDS[name].add_masks(actual[1:-1], offset, *seeds)
        library.add_masks(expected[1:-1], offset, *seeds)
        np.testing.assert_array_equal(actual, expected)

    @quick_settings
    @given(lengths, offsets, random_seeds)
    def test_compute_checksum(self, name, length, offset, random_seed):
        generator = np.random.default_rng(random_seed)
        arguments = create_array(generator, length, np.int64), offset, generator.bytes(16)
        assert BACKENDS[name].compute_checksum(*arguments) == library.compute_checksum(*arguments)

    @quick_settings
    @given(lengths, st.integers(1, 32), random_seeds)
    def test_pack_words(self, name, length, width, random_seed):
        words = create_array(np.random.default_rng(random_seed), length, np.uint32)
        assert BACKENDS[name].pack_words(words, width) == library.pack_words(words, width)

    @quick_settings
    @given(lengths, st.integers(1, 32), st.integers(0, 31), random_seeds)
    def test_add_packed(self, name, length, width, shift, random_seed):
        generator = np.random.default_rng(random_seed)
        packed = create_array(generator, kernel.get_packed_size(length, width), np.uint8).data
        actual = create_array(generator, length + 2, np.uint32)
        expected = actual.copy()
        BACKENDS[name].add_packed(actual[1:-1], packed, width, shift)
        library.add_packed(expected[1:-1], packed, width, shift)
        np.testing.assert_array_equal(actual, expected)


WORDS = np.zeros(4, np.uint32)
VALUES = np.zeros(4, np.int64)


@pytest.mark.parametrize(
    ("function", "arguments", "expected_message"),
    [
        (kernel.add_masks, ([0], 0, b"", b""), "words has type list"),
        (kernel.add_masks, (VALUES, 0, b"", b""), "dtype=int64"),
        (kernel.add_masks, (WORDS.astype(">u4"), 0, b"", b""), "dtype=>u4"),
        (kernel.add_masks, (WORDS.reshape(2, 2), 0, b"", b""), "ndim=2"),
        (kernel.add_masks, (WORDS[::2], 0, b"", b""), "c_contiguous=False"),
        (kernel.add_masks, (np.frombuffer(SEED, np.uint32), 0, b"", b""), "writeable=False"),
        (kernel.add_masks, (WORDS, -1, b"", b""), "word_offset=-1"),
        (kernel.add_masks, (WORDS, 2**63, b"", b""), f"word_offset={2**63}"),
        (kernel.add_masks, (WORDS, 0, SEED, bytes(17)), "subtracted_seeds has 17 bytes"),
        (kernel.compute_checksum, (WORDS, 0, SEED), "dtype=uint32"),
        (kernel.compute_checksum, (VALUES, 0.5, SEED), "index_offset=0.5"),
        (kernel.compute_checksum, (VALUES, 0, bytes(32)), "seed has 32 bytes"),
        (kernel.pack_words, (WORDS, 0), "width=0"),
        (kernel.pack_words, (WORDS, 33), "width=33"),
        (kernel.add_packed, (WORDS, bytes(4), 8, 32), "shift=32"),
        (kernel.add_packed, (WORDS, bytes(3), 8, 0), "packed has 3 bytes, expected 4"),
        (kernel.add_packed, (WORDS, bytes(5), 8, 0), "packed has 5 bytes, expected 4"),
        (kernel.add_packed, (WORDS, memoryview(bytes(8))[::2], 8, 0), "packed is strided"),
    ],
)
def test_invalid_argument_is_rejected(function, arguments, expected_message):
    with pytest.raises(kernel.KernelArgumentError, match=re.escape(expected_message)):
        function(*arguments)
    assert not WORDS.any()


@pytest.mark.parametrize("name", NATIVE_NAMES[:1])
@pytest.mark.parametrize(
    ("function_name", "arguments", "expected_message"),
    [
        ("add_masks", (bytearray(5), 0, b"", b""), "words has 5 bytes"),
        ("add_masks", (WORDS, -1, b"", b""), "word_offset=-1"),
        ("add_masks", (WORDS, 0, bytes(15), b""), "added_seeds has 15 bytes"),
        ("compute_checksum", (VALUES, 0, b""), "seed has 0 bytes"),
        ("compute_grid_indexes", (WORDS, bytes(8), 1.0, 1), "output has 16 bytes, expected 8"),
        ("compute_grid_values", (WORDS, bytes(16), 1.0, 0), "max_multiple=0"),
        ("subtract_values", (WORDS, bytes(4), bytes(8)), "left has 4 bytes, expected 8"),
        ("measure_changes", (bytes(8), bytes(4)), "right has 4 bytes, expected 8"),
        ("round_values", (WORDS, bytes(16), bytes(2)), "right has 2 bytes, expected 4"),
        ("pack_words", (WORDS, 33), "width=33"),
        ("add_packed", (WORDS, bytes(3), 8, 0), "packed has 3 bytes"),
        ("add_packed", (WORDS, bytes(4), 8, -1), "shift=-1"),
    ],
)
def test_extension_validates_arguments(name, function_name, arguments, expected_message):
    with pytest.raises(ValueError, match=expected_message):
        getattr(BACKENDS[name], function_name)(*arguments)


@pytest.mark.parametrize("name", NATIVE_NAMES)
def test_grid_functions_have_the_bits_of_the_library(name):
    generator = np.random.default_rng(0)
    extreme_bits = np.array([0, 1, -1, 2**23, -(2**23), 2**31 - 1, -(2**31), 0x7F800000], np.int32)
    for exponent in range(-149, 104):
        step = int(generator.integers(8, 16)) * 2.0 ** (exponent - 3)
        multiples = generator.integers(-(2**25), 2**25, 300) >> generator.integers(0, 25, 300)
        random_bits = create_array(generator, int(generator.integers(300)), np.int32)
        ties = (multiples * step / 2).astype(np.float32).view(np.int32)
        for bits in (extreme_bits, random_bits, ties, multiples.astype(np.int32)):
            for function_name, input_dtype, output_dtype in (
                ("compute_grid_indexes", np.float32, np.int32),
                ("compute_grid_values", np.int32, np.float32),
            ):
                actual, expected = (create_array(generator, len(bits), output_dtype) for _ in "ab")
                arguments = (bits.view(input_dtype), step, 2**23)
                getattr(BACKENDS[name], function_name)(actual, *arguments)
                getattr(library, function_name)(expected, *arguments)
                assert actual.tobytes() == expected.tobytes(), (function_name, step)
            codes = generator.permutation(bits).view(np.uint32) * (
                generator.random(len(bits)) < 0.8
            )
            actual, expected = (bits.view(np.float32).copy() for _ in "ab")
            BACKENDS[name].apply_grid_codes(actual, codes, step, 2**23)
            library.apply_grid_codes(expected, codes, step, 2**23)
            assert actual.tobytes() == expected.tobytes(), ("apply_grid_codes", step)


@pytest.mark.parametrize("name", BACKENDS)
@pytest.mark.parametrize("length", [0, 1, 7, 256, 257, 5000])
@pytest.mark.parametrize("max_exponent", [48, 51, 58])
def test_difference_and_rounding_match_python_floats(name, length, max_exponent):
    generator = np.random.default_rng(length)
    minuends, subtrahends = (
        np.nan_to_num(create_array(generator, length, np.float32), copy=False) for _ in "ab"
    )
    differences, values = (create_array(generator, length, np.float64) for _ in "ab")
    offsets, integers = (create_array(generator, length, dtype) for dtype in (np.int16, np.int64))
    values[:] = generator.normal(size=length) * 2.0 ** generator.integers(-20, max_exponent, length)
    values[::2] = generator.integers(-9, 9, length)[::2] + 0.5 - (offsets[::2] + 0.5) / 2**16

    BACKENDS[name].subtract_values(differences, minuends, subtrahends)
    BACKENDS[name].round_values(integers, values, offsets)

    pairs = zip(minuends.tolist(), subtrahends.tolist(), strict=True)
    assert differences.tobytes() == np.array([left - right for left, right in pairs]).tobytes()
    pairs = zip(values.tolist(), offsets.tolist(), strict=True)
    assert integers.tolist() == [round(value + (offset + 0.5) / 2**16) for value, offset in pairs]


@pytest.mark.parametrize("name", BACKENDS)
@pytest.mark.parametrize("length", [1, 7, 8, 9, 70_001])
@pytest.mark.parametrize("scale", [1e-42, 1.0, 5e37])
def test_measured_changes_match_python_floats(name, length, scale):
    generator = np.random.default_rng(length)
    minuends, subtrahends = (create_array(generator, length, np.float32) for _ in "ab")
    minuends[:], subtrahends[:] = generator.normal(0, scale, (2, length))

    magnitude, norm, *extremes = BACKENDS[name].measure_changes(minuends, subtrahends)

    pairs = zip(minuends.tolist(), subtrahends.tolist(), strict=True)
    differences = [left - right for left, right in pairs]
    assert magnitude == max(map(abs, differences))
    assert norm == pytest.approx(math.hypot(*differences), rel=1e-12, abs=0)
    assert extremes == [minuends.min(), minuends.max()]


@pytest.mark.parametrize("name", BACKENDS)
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_value_that_is_not_finite_is_measured_at_any_index(name, value):
    for index in range(19):
        minuends = np.ones(19, np.float32)
        minuends[index] = value

        assert np.isnan(BACKENDS[name].measure_changes(minuends, np.zeros(19, np.float32))).all()


def test_pack_words_does_not_copy_at_width_32():
    packed = kernel.pack_words(WORDS, 32)
    assert len(packed) == 16
    assert np.shares_memory(np.asarray(packed), WORDS)


def test_environment_variable_selects_library_backend():
    program = "from secagg.protocol import kernel; print(kernel.get_backend_name())"
    environment = os.environ | {"SECAGG_KERNEL": "library"}
    assert subprocess.check_output([sys.executable, "-c", program], env=environment) == b"library\n"


def test_library_backend_is_selected_without_extension(monkeypatch):
    monkeypatch.setattr(backends, "find_spec", lambda name: None)
    assert backends.select_backend(None).name == "library"


def test_unknown_backend_name_is_rejected():
    with pytest.raises(ConfigurationError, match="SECAGG_KERNEL='fast' is not available"):
        backends.select_backend("fast")


@pytest.mark.parametrize("seed_count", [0, 1, 64, 150])
def test_wide_mask_sum_carries_between_words(seed_count):
    seeds = [np.random.default_rng(index).bytes(16) for index in range(seed_count)]
    expected = sum(int.from_bytes(encrypt_counters(seed, 4 * 1001, 36), "little") for seed in seeds)

    assert kernel.sum_wide_masks(9, 1001, b"".join(seeds)) == expected


@pytest.mark.parametrize(
    ("machine", "is_installed", "has_warning"),
    [("x86_64", False, True), ("x86_64", True, False), ("aarch64", False, False)],
)
def test_fallback_is_reported_where_a_compiler_would_avoid_it(
    monkeypatch, machine, is_installed, has_warning
):
    monkeypatch.setattr(backends.platform, "machine", lambda: machine)
    monkeypatch.setattr(backends, "find_spec", lambda name: is_installed)

    assert ("gcc python3-dev" in (backends.describe_fallback() or "")) == has_warning
