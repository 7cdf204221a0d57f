"""The types of `Client.get_access_policy()`."""

from dataclasses import dataclass

# Each includes the ones before it.
PRIVILEGES = ("read", "write", "manage")


@dataclass(frozen=True)
class Grant:
    user: str
    table: str  # A table name, or a prefix of one and then "*".
    privilege: str


@dataclass(frozen=True)
class AccessPolicy:
    grants: list[Grant]
    revoked_serial_numbers: list[str]
