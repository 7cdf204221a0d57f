"""Reads DuckDB's results as Arrow data with 32-bit offsets, however large their cells are.

DuckDB's batches have a fixed row count, and its own 32-bit export fails above 2 GiB in one column.
So the databases export 64-bit offsets, and a batch is split before they are narrowed.
"""

from collections.abc import Iterator

import duckdb
import pyarrow as pa

BATCH_ROW_COUNT = 8192
MAX_BATCH_BYTES = 2**31 - 1
SPLIT_BATCH_BYTES = 256 << 20  # Of the parts of a larger batch, each of which is a copy.


def read_relation(relation: duckdb.DuckDBPyRelation) -> tuple[pa.Schema, Iterator[pa.RecordBatch]]:
    reader = relation.to_arrow_reader(BATCH_ROW_COUNT)
    schema = pa.schema(map(_narrow_field, reader.schema), reader.schema.metadata)
    if schema == reader.schema:
        return schema, iter(reader)
    return schema, (_narrow_batch(part, schema) for batch in reader for part in _split_batch(batch))


def read_table(relation: duckdb.DuckDBPyRelation) -> pa.Table:
    schema, batches = read_relation(relation)
    return pa.Table.from_batches(batches, schema)


def _split_batch(batch: pa.RecordBatch) -> Iterator[pa.RecordBatch]:
    def split_slice(rows: pa.RecordBatch) -> Iterator[pa.RecordBatch]:
        if rows.num_rows == 1 or rows.nbytes <= SPLIT_BATCH_BYTES:
            yield rows.take(pa.arange(0, rows.num_rows))  # Its offsets then start at 0.
        else:
            yield from split_slice(rows[: rows.num_rows // 2])
            yield from split_slice(rows[rows.num_rows // 2 :])

    return split_slice(batch) if batch.get_total_buffer_size() > MAX_BATCH_BYTES else iter([batch])


def _narrow_batch(batch: pa.RecordBatch, schema: pa.Schema) -> pa.RecordBatch:
    columns = list(map(_narrow_array, batch.columns, schema.types))
    return pa.RecordBatch.from_arrays(columns, schema=schema)


def _narrow_array(array: pa.Array, data_type: pa.DataType) -> pa.Array:
    """`array` is no slice. Arrow casts no unions, so nested arrays are assembled here."""
    if array.type == data_type:
        return array
    child_types = [data_type.field(index).type for index in range(data_type.num_fields)]
    if not child_types:
        return array.cast(data_type)
    has_fields = isinstance(data_type, pa.StructType | pa.UnionType)
    children = map(array.field, range(len(child_types))) if has_fields else [array.values]
    buffers = array.buffers()[: data_type.num_buffers]
    if isinstance(array.type, pa.LargeListType):
        buffers[1] = array.offsets.cast(pa.int32()).buffers()[1]
    narrow_children = list(map(_narrow_array, children, child_types))
    return pa.Array.from_buffers(data_type, len(array), buffers, children=narrow_children)


def _narrow_field(field: pa.Field) -> pa.Field:
    return field.with_type(_narrow_type(field.type))


def _narrow_type(data_type: pa.DataType) -> pa.DataType:
    children = [_narrow_field(data_type.field(index)) for index in range(data_type.num_fields)]
    match data_type:
        case pa.DictionaryType():
            return pa.dictionary(data_type.index_type, _narrow_type(data_type.value_type))
        case pa.StructType():
            return pa.struct(children)
        case pa.UnionType():
            return pa.union(children, data_type.mode, data_type.type_codes)
        case pa.MapType():
            return pa.map_(*children[0].type)
        case pa.LargeListType() | pa.FixedSizeListType():
            return pa.list_(children[0], getattr(data_type, "list_size", -1))
    return {pa.large_string(): pa.string(), pa.large_binary(): pa.binary()}.get(
        data_type, data_type
    )
