"""Keeps a stream that has failed from appearing complete."""

from collections.abc import Iterator
from typing import Generic, Self, TypeVar

from nyala.errors import Error

Item = TypeVar("Item")


class FinalErrorIterator(Generic[Item]):
    """Raises again once `items` has raised. A generator would report a normal end instead."""

    def __init__(self, items: Iterator[Item]) -> None:
        self._items = items
        self._error: Exception | None = None

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Item:
        if self._error is not None:
            raise self._error
        try:
            return next(self._items)
        except StopIteration:
            raise
        except Error as error:
            self._error = error
            raise
        except BaseException as error:
            self._error = Error(f"an earlier read of this scan raised {error!r}; read it again")
            raise
