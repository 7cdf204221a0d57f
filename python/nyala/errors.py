"""Exceptions that the package raises."""


class Error(Exception):
    """The base class of every Nyala exception."""
