/* The Python bindings. The package's public functions report invalid arguments in detail; the
 * checks here keep the module memory-safe on its own. Each computation releases the GIL. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "kernel.h"

static int convert_variant(PyObject *name, void *output)
{
    const char *text = PyUnicode_AsUTF8AndSize(name, NULL);
    if (!text)
        return 0;
    const Variant *variant = find_variant(text);
    if (!variant) {
        PyErr_Format(PyExc_ValueError, "variant=%R is not supported by this CPU", name);
        return 0;
    }
    *(const Variant **)output = variant;
    return 1;
}

static bool validate_range(const char *name, long long value, long long minimum, long long maximum)
{
    if (minimum <= value && value <= maximum)
        return true;
    PyErr_Format(PyExc_ValueError, "%s=%lld, expected %lld..%lld", name, value, minimum, maximum);
    return false;
}

static bool validate_elements(const char *name, const Py_buffer *buffer, Py_ssize_t element_bytes)
{
    if (buffer->len % element_bytes == 0)
        return true;
    PyErr_Format(PyExc_ValueError, "%s has %zd bytes, expected a multiple of %zd", name,
                 buffer->len, element_bytes);
    return false;
}

static bool validate_size(const char *name, const Py_buffer *buffer, size_t expected_bytes)
{
    if ((size_t)buffer->len == expected_bytes)
        return true;
    PyErr_Format(PyExc_ValueError, "%s has %zd bytes, expected %zu", name, buffer->len,
                 expected_bytes);
    return false;
}

static PyObject *call_list_variants(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(arguments))
{
    PyObject *names = PyList_New(0);
    for (size_t i = 0; names && get_variant_name(i); i++) {
        PyObject *name = PyUnicode_FromString(get_variant_name(i));
        if (!name || PyList_Append(names, name) < 0)
            Py_CLEAR(names);
        Py_XDECREF(name);
    }
    return names;
}

static PyObject *call_add_masks(PyObject *Py_UNUSED(module), PyObject *arguments)
{
    const Variant *variant;
    Py_buffer words, added, subtracted;
    long long offset;
    if (!PyArg_ParseTuple(arguments, "O&w*Ly*y*:add_masks", convert_variant, &variant, &words,
                          &offset, &added, &subtracted))
        return NULL;
    bool is_valid = validate_elements("words", &words, 4) &&
                    validate_range("word_offset", offset, 0, LLONG_MAX) &&
                    validate_elements("added_seeds", &added, SEED_BYTES) &&
                    validate_elements("subtracted_seeds", &subtracted, SEED_BYTES);
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        add_masks(variant, words.buf, words.len / 4, offset, added.buf, added.len / SEED_BYTES,
                  false);
        add_masks(variant, words.buf, words.len / 4, offset, subtracted.buf,
                  subtracted.len / SEED_BYTES, true);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&words);
    PyBuffer_Release(&added);
    PyBuffer_Release(&subtracted);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static PyObject *call_compute_checksum(PyObject *Py_UNUSED(module), PyObject *arguments)
{
    const Variant *variant;
    Py_buffer values, seed;
    long long offset;
    if (!PyArg_ParseTuple(arguments, "O&y*Ly*:compute_checksum", convert_variant, &variant, &values,
                          &offset, &seed))
        return NULL;
    PyObject *result = NULL;
    if (validate_elements("values", &values, 8) &&
        validate_range("index_offset", offset, 0, LLONG_MAX) &&
        validate_size("seed", &seed, SEED_BYTES)) {
        uint64_t checksum;
        Py_BEGIN_ALLOW_THREADS
        checksum = compute_checksum(variant, values.buf, values.len / 8, offset, seed.buf);
        Py_END_ALLOW_THREADS
        result = PyLong_FromUnsignedLongLong(checksum);
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&seed);
    return result;
}

/* All variants share the packing code. `variant` establishes that the CPU supports it. */
static PyObject *call_pack_words(PyObject *Py_UNUSED(module), PyObject *arguments)
{
    const Variant *variant;
    Py_buffer words;
    int width;
    if (!PyArg_ParseTuple(arguments, "O&y*i:pack_words", convert_variant, &variant, &words, &width))
        return NULL;
    PyObject *packed = NULL;
    if (validate_elements("words", &words, 4) && validate_range("width", width, 1, 32))
        packed = PyBytes_FromStringAndSize(NULL, get_packed_size(words.len / 4, width));
    if (packed) {
        uint8_t *output = (uint8_t *)PyBytes_AsString(packed);
        Py_BEGIN_ALLOW_THREADS
        pack_words(output, words.buf, words.len / 4, width);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&words);
    return packed;
}

static PyObject *call_add_packed(PyObject *Py_UNUSED(module), PyObject *arguments)
{
    const Variant *variant;
    Py_buffer words, packed;
    int width, shift;
    if (!PyArg_ParseTuple(arguments, "O&w*y*ii:add_packed", convert_variant, &variant, &words,
                          &packed, &width, &shift))
        return NULL;
    bool is_valid = validate_elements("words", &words, 4) &&
                    validate_range("width", width, 1, 32) &&
                    validate_range("shift", shift, 0, 31) &&
                    validate_size("packed", &packed, get_packed_size(words.len / 4, width));
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        add_packed(words.buf, words.len / 4, packed.buf, width, shift);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&words);
    PyBuffer_Release(&packed);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static PyObject *call_grid_function(GridFunction *function, PyObject *arguments)
{
    const Variant *variant;
    Py_buffer output, input;
    double step;
    int max_multiple;
    if (!PyArg_ParseTuple(arguments, "O&w*y*di", convert_variant, &variant, &output, &input, &step,
                          &max_multiple))
        return NULL;
    bool is_valid = validate_elements("input", &input, 4) &&
                    validate_size("output", &output, input.len) &&
                    validate_range("max_multiple", max_multiple, 1, 1 << 23);
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        function(output.buf, input.buf, input.len / 4, step, max_multiple);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&output);
    PyBuffer_Release(&input);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static PyObject *call_compute_grid_indexes(PyObject *Py_UNUSED(module), PyObject *arguments)
{
    return call_grid_function(compute_grid_indexes, arguments);
}

static PyObject *call_compute_grid_values(PyObject *Py_UNUSED(module), PyObject *arguments)
{
    return call_grid_function(compute_grid_values, arguments);
}

static PyObject *call_apply_grid_codes(PyObject *Py_UNUSED(module), PyObject *arguments)
{
    return call_grid_function(apply_grid_codes, arguments);
}

/* The output has 8 bytes an element, and the inputs have `left_bytes` and `right_bytes`. */
static PyObject *call_binary_function(BinaryFunction *function, size_t left_bytes,
                                      size_t right_bytes, PyObject *arguments)
{
    const Variant *variant;
    Py_buffer output, left, right;
    if (!PyArg_ParseTuple(arguments, "O&w*y*y*", convert_variant, &variant, &output, &left, &right))
        return NULL;
    const size_t count = output.len / 8;
    bool is_valid = validate_elements("output", &output, 8) &&
                    validate_size("left", &left, count * left_bytes) &&
                    validate_size("right", &right, count * right_bytes);
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        function(output.buf, left.buf, right.buf, count);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&output);
    PyBuffer_Release(&left);
    PyBuffer_Release(&right);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static PyObject *call_subtract_values(PyObject *Py_UNUSED(module), PyObject *arguments)
{
    return call_binary_function(subtract_values, 4, 4, arguments);
}

static PyObject *call_round_values(PyObject *Py_UNUSED(module), PyObject *arguments)
{
    return call_binary_function(round_values, 8, 2, arguments);
}

static PyObject *call_measure_changes(PyObject *Py_UNUSED(module), PyObject *arguments)
{
    const Variant *variant;
    Py_buffer left, right;
    if (!PyArg_ParseTuple(arguments, "O&y*y*:measure_changes", convert_variant, &variant, &left,
                          &right))
        return NULL;
    PyObject *result = NULL;
    if (validate_elements("left", &left, 4) && validate_size("right", &right, left.len)) {
        Changes changes;
        Py_BEGIN_ALLOW_THREADS
        changes = measure_changes(left.buf, right.buf, left.len / 4);
        Py_END_ALLOW_THREADS
        result = Py_BuildValue("dddd", changes.magnitude, changes.norm, changes.smallest,
                               changes.largest);
    }
    PyBuffer_Release(&left);
    PyBuffer_Release(&right);
    return result;
}

static PyMethodDef METHODS[] = {
    {"list_variants", call_list_variants, METH_NOARGS, NULL},
    {"add_masks", call_add_masks, METH_VARARGS, NULL},
    {"compute_checksum", call_compute_checksum, METH_VARARGS, NULL},
    {"pack_words", call_pack_words, METH_VARARGS, NULL},
    {"add_packed", call_add_packed, METH_VARARGS, NULL},
    {"compute_grid_indexes", call_compute_grid_indexes, METH_VARARGS, NULL},
    {"compute_grid_values", call_compute_grid_values, METH_VARARGS, NULL},
    {"apply_grid_codes", call_apply_grid_codes, METH_VARARGS, NULL},
    {"subtract_values", call_subtract_values, METH_VARARGS, NULL},
    {"measure_changes", call_measure_changes, METH_VARARGS, NULL},
    {"round_values", call_round_values, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef MODULE = {
    PyModuleDef_HEAD_INIT,
    .m_name = "secagg.protocol.kernel._native",
    .m_methods = METHODS,
};

PyMODINIT_FUNC PyInit__native(void)
{
    return PyModuleDef_Init(&MODULE);
}
