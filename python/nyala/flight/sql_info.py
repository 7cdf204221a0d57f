"""The result of CommandGetSqlInfo. The comments name the values of Flight SQL's enum SqlInfo."""

from collections.abc import Sequence

import pyarrow as pa

from nyala.executables import get_version

VALUE_TYPES = {
    "string_value": pa.string(),
    "bool_value": pa.bool_(),
    "bigint_value": pa.int64(),
    "int32_bitmask": pa.int32(),
    "string_list": pa.list_(pa.string()),
    "int32_to_int32_list_map": pa.map_(pa.int32(), pa.list_(pa.int32())),
}
TRUE_PROPERTY_IDS = (
    *(3, 4),  # FLIGHT_SQL_SERVER_READ_ONLY, FLIGHT_SQL_SERVER_SQL
    *(506, 515, 516),  # ALL_TABLES_ARE_SELECTABLE, COLUMN_ALIASING, NULL_PLUS_NULL_IS_NULL
    *(518, 520, 521),  # TABLE_CORRELATION_NAMES, EXPRESSIONS_IN_ORDER_BY, ORDER_BY_UNRELATED
    *(523, 524, 539),  # LIKE_ESCAPE_CLAUSE, NON_NULLABLE_COLUMNS, CORRELATED_SUBQUERIES
)
FALSE_PROPERTY_IDS = (
    *(5, 9, 10),  # FLIGHT_SQL_SERVER_SUBSTRAIT, _CANCEL, _BULK_INGESTION
    *(500, 501, 502),  # DDL_CATALOG, DDL_SCHEMA, DDL_TABLE
    *(519, 527),  # DIFFERENT_TABLE_CORRELATION_NAMES, INTEGRITY_ENHANCEMENT_FACILITY
    *(532, 536, 537),  # CATALOG_AT_START, SELECT_FOR_UPDATE, STORED_PROCEDURES
    *(556, 563),  # MAX_ROW_SIZE_INCLUDES_BLOBS, TRANSACTIONS_SUPPORTED
    *(565, 566),  # DATA_DEFINITION_CAUSES_TRANSACTION_COMMIT, _IN_TRANSACTIONS_IGNORED
    *range(572, 577),  # BATCH_UPDATES to STORED_FUNCTIONS_USING_CALL_SYNTAX
)
# MAX_BINARY_LITERAL_LENGTH to MAX_USERNAME_LENGTH. Their value 0 means unlimited or unknown.
LIMIT_PROPERTY_IDS = (*range(541, 556), *range(557, 562))
LIST_PROPERTY_IDS = range(508, 513)  # KEYWORDS, and NUMERIC_FUNCTIONS to DATETIME_FUNCTIONS
STRING_PROPERTIES = {
    0: "Nyala",  # FLIGHT_SQL_SERVER_NAME
    2: pa.__version__,  # FLIGHT_SQL_SERVER_ARROW_VERSION
    504: '"',  # IDENTIFIER_QUOTE_CHAR
    513: "\\",  # SEARCH_STRING_ESCAPE
    514: "",  # EXTRA_NAME_CHARACTERS
    529: "schema",  # SCHEMA_TERM
    530: "procedure",  # PROCEDURE_TERM
    531: "catalog",  # CATALOG_TERM
}
INT32_PROPERTIES = {
    8: 0,  # FLIGHT_SQL_SERVER_TRANSACTION: none
    503: 1,  # IDENTIFIER_CASE: insensitive
    505: 1,  # QUOTED_IDENTIFIER_CASE: insensitive
    507: 3,  # NULL_ORDERING: at the end
    522: 0b11,  # SUPPORTED_GROUP_BY: unrelated, beyond SELECT
    525: 0b11,  # SUPPORTED_GRAMMAR: minimum, core
    526: 0b1,  # ANSI92_SUPPORTED_LEVEL: entry
    528: 0b110,  # OUTER_JOINS_SUPPORT_LEVEL: limited, full
    533: 0,  # SCHEMAS_SUPPORTED_ACTIONS
    534: 0,  # CATALOGS_SUPPORTED_ACTIONS
    535: 0,  # SUPPORTED_POSITIONED_COMMANDS
    538: 0b1111,  # SUPPORTED_SUBQUERIES: comparisons, EXISTS, IN, quantified
    540: 0b11,  # SUPPORTED_UNIONS: UNION, UNION ALL
    564: 0b1,  # SUPPORTED_TRANSACTIONS_ISOLATION_LEVELS: none
    567: 0b10,  # SUPPORTED_RESULT_SET_TYPES: forward only
    569: 0b10,  # SUPPORTED_CONCURRENCIES_FOR_RESULT_SET_FORWARD_ONLY: read-only
}
SERVER_VERSION_ID = 1
SUPPORTS_CONVERT_ID = 517
DEFAULT_ISOLATION_ID = 562  # The JDBC driver requires an int64. The value 0 means no transactions.


def list_sql_info(requested_ids: Sequence[int]) -> pa.RecordBatch:
    """Returns all properties if `requested_ids` is empty."""
    properties_by_type: list[dict[int, object]] = [
        {**STRING_PROPERTIES, SERVER_VERSION_ID: get_version()},
        {**dict.fromkeys(TRUE_PROPERTY_IDS, True), **dict.fromkeys(FALSE_PROPERTY_IDS, False)},
        dict.fromkeys([*LIMIT_PROPERTY_IDS, DEFAULT_ISOLATION_ID], 0),
        {**INT32_PROPERTIES},
        dict.fromkeys(LIST_PROPERTY_IDS, ()),
        {SUPPORTS_CONVERT_ID: []},
    ]
    property_ids, type_codes, offsets, children = [], [], [], []
    for type_code, value_type in enumerate(VALUE_TYPES.values()):
        properties = properties_by_type[type_code]
        children.append(pa.array(properties.values(), value_type))
        for offset, property_id in enumerate(properties):
            if not requested_ids or property_id in requested_ids:
                property_ids.append(property_id)
                type_codes.append(type_code)
                offsets.append(offset)
    values = pa.UnionArray.from_dense(
        pa.array(type_codes, pa.int8()), pa.array(offsets, pa.int32()), children, list(VALUE_TYPES)
    )
    schema = pa.schema([pa.field("info_name", pa.uint32(), False), ("value", values.type)])
    return pa.record_batch([property_ids, values], schema)
