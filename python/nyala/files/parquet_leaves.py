"""Visits and replaces the leaves of nested arrays, in the order of Parquet's column chunks."""

from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc

Problems = dict[int, str]  # By the index of the element.


def list_leaf_fields(field: pa.Field) -> list[pa.Field]:
    data_type = getattr(field.type, "storage_type", field.type)
    if not pa.types.is_nested(data_type):
        return [field]
    children = map(data_type.field, range(data_type.num_fields))
    return [leaf for child in children for leaf in list_leaf_fields(child)]


def list_leaf_arrays(values: pa.Array) -> list[pa.Array]:
    values = _unwrap_container(values)
    if not pa.types.is_nested(values.type):
        return [values]
    children = values.flatten() if pa.types.is_struct(values.type) else [values.flatten()]
    return [leaf for child in children for leaf in list_leaf_arrays(child)]


def replace_leaves(
    values: pa.Array, leaves: Iterator[tuple[pa.Array, Problems]]
) -> tuple[pa.Array, Problems]:
    """Takes a replacement for each of `list_leaf_arrays(values)` from `leaves`.

    Returns the new array, and for each element one of the problems of the leaf values in it.
    """
    is_map = pa.types.is_map(getattr(values.type, "storage_type", values.type))
    values = _unwrap_container(values)
    if not pa.types.is_nested(values.type):
        return next(leaves)
    if pa.types.is_struct(values.type):
        children = [replace_leaves(child, leaves) for child in values.flatten()]
        structs = pa.StructArray.from_arrays(
            [child for child, _ in children], values.type.names, mask=values.is_null()
        )
        return structs, {index: text for _, each in children for index, text in each.items()}
    elements, problems = replace_leaves(values.flatten(), leaves)
    lengths = pc.list_value_length(values).fill_null(0).cast(pa.int32())
    offsets = pc.cumulative_sum(pa.concat_arrays([pa.array([0], pa.int32()), lengths]))
    lists = pa.ListArray.from_arrays(offsets, elements, mask=values.is_null())
    parent_indexes = pc.list_parent_indices(lists).to_pylist() if problems else []
    if is_map:
        lists = pa.MapArray.from_arrays(offsets, *elements.flatten(), mask=values.is_null())
    return lists, {parent_indexes[index]: text for index, text in problems.items()}


def _unwrap_container(values: pa.Array) -> pa.Array:
    """Returns the storage of a nested extension array, and a map as a list of structs."""
    if isinstance(values.type, pa.BaseExtensionType) and pa.types.is_nested(values.storage.type):
        values = values.storage
    if pa.types.is_map(values.type):
        return values.cast(pa.list_(pa.struct([values.type.key_field, values.type.item_field])))
    return values
