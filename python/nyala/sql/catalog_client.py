"""The part of `Client` that SQL statements use."""

from typing import Protocol

from nyala.description import TableDescription
from nyala.sql.database import Databases
from nyala.table import Table


class CatalogClient(Protocol):
    _sql_databases: Databases | None

    def list_tables(self) -> list[str]: ...

    def describe_tables(self) -> list[TableDescription]: ...

    def open_table(self, name: str) -> Table: ...

    def close(self) -> None: ...
