#include "values.h"

#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>

#include <optional>
#include <string>

namespace nyala::python {
namespace {

using schema::Int128;

// Returns the value if `object` is null or already has the physical type of `kind`.
std::optional<Value> ImportWithoutEncoder(TypeKind kind, PyObject* object) {
  if (object == Py_None) return Value{};
  if (schema::IsInteger(kind) && PyLong_CheckExact(object)) {
    int overflow = 0;
    const int64_t integer = PyLong_AsLongLongAndOverflow(object, &overflow);
    return overflow == 0 ? std::optional<Value>(integer) : std::nullopt;
  }
  if (kind == TypeKind::kString && PyUnicode_CheckExact(object)) {
    std::string text;
    return nb::try_cast(nb::handle(object), text) ? std::optional<Value>(std::move(text))
                                                  : std::nullopt;
  }
  if ((kind == TypeKind::kFloat64 && PyFloat_CheckExact(object)) ||
      (kind == TypeKind::kBinary && PyBytes_CheckExact(object)) ||
      (kind == TypeKind::kBool && PyBool_Check(object))) {
    return ImportValue(object);
  }
  return std::nullopt;
}

}  // namespace

Value ImportValue(nb::handle object) {
  PyObject* pointer = object.ptr();
  if (object.is_none()) return {};
  if (PyBool_Check(pointer)) return pointer == Py_True;
  if (PyLong_Check(pointer)) return nb::cast<int64_t>(object);
  if (PyFloat_Check(pointer)) return PyFloat_AsDouble(pointer);
  if (PyUnicode_Check(pointer)) return nb::cast<std::string>(object);
  if (PyBytes_Check(pointer)) {
    const auto bytes = nb::borrow<nb::bytes>(object);
    return std::string(bytes.c_str(), bytes.size());
  }
  const auto halves = nb::cast<nb::tuple>(object);
  return (Int128{nb::cast<int64_t>(halves[0])} << 64) | nb::cast<uint64_t>(halves[1]);
}

std::vector<Value> ImportValues(nb::handle sequence) {
  std::vector<Value> values;
  for (const nb::handle object : sequence) values.push_back(ImportValue(object));
  return values;
}

nb::object ExportValue(TypeKind kind, const Value& value) {
  if (const auto* boolean = std::get_if<bool>(&value)) return nb::bool_(*boolean);
  if (const auto* integer = std::get_if<int64_t>(&value)) return nb::int_(*integer);
  if (const auto* number = std::get_if<double>(&value)) return nb::float_(*number);
  if (const auto* bytes = std::get_if<std::string>(&value)) {
    if (kind == TypeKind::kString) return nb::str(bytes->data(), bytes->size());
    return nb::bytes(bytes->data(), bytes->size());
  }
  if (const auto* decimal = std::get_if<Int128>(&value)) {
    return nb::make_tuple(static_cast<int64_t>(*decimal >> 64), static_cast<uint64_t>(*decimal));
  }
  return nb::none();
}

nb::str DecodeMessage(std::string_view message) {
  return nb::steal<nb::str>(
      PyUnicode_DecodeUTF8(message.data(), static_cast<Py_ssize_t>(message.size()), "replace"));
}

std::pair<RowBatch, size_t> BuildRowBatch(const nb::list& rows, const std::vector<Column>& columns,
                                          const nb::list& encoders) {
  std::vector<nb::str> keys;
  keys.reserve(columns.size());
  for (const Column& column : columns) {
    keys.emplace_back(column.name.data(), column.name.size());
  }
  RowBatchBuilder builder = RowBatchBuilder::CreateTyped(columns);
  size_t invalid_row_count = 0;
  for (const nb::handle row : rows) {
    if (!PyDict_Check(row.ptr())) throw nb::type_error("each row must be a dict");
    std::vector<std::optional<Value>> values(columns.size());
    try {
      for (size_t index = 0; index < columns.size(); ++index) {
        const nb::object object = nb::borrow(PyDict_GetItem(row.ptr(), keys[index].ptr()));
        if (!object.is_valid()) continue;
        values[index] = ImportWithoutEncoder(columns[index].type.kind, object.ptr());
        if (!values[index]) values[index] = ImportValue(encoders[index](object));
      }
      builder.AddRow(std::move(values));
    } catch (const nb::python_error& error) {
      if (!error.matches(PyExc_ValueError)) throw;
      builder.AddInvalidRow(nb::str(error.value()).c_str());
      ++invalid_row_count;
    }
  }
  return {builder.Finish(), invalid_row_count};
}

}  // namespace nyala::python
