"""The Python client of Nyala, a replicated table store."""

from nyala.errors import Error

__all__ = ["Error"]
