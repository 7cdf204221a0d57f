"""Mutual TLS in front of the Flight servers' Unix sockets.

pyarrow's own TLS exposes neither a minimum protocol version nor the organizational unit of the
client's certificate, which names its role.
"""

import asyncio
import contextlib
import ssl
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from nyala import certificates
from nyala.client import Client
from nyala.errors import Error, InvalidArgument

HANDSHAKE_TIMEOUT_SECONDS = 30
BUFFER_BYTES = 1 << 20
REVOCATION_POLL_INTERVAL_SECONDS = 1
REVOCATION_FEATURE_LEVEL = 5


class Identity(NamedTuple):
    role: str
    name: str
    serial_number: str


def create_tls_context(directory: Path) -> ssl.SSLContext:
    certificate = certificates.describe_certificate(directory)
    if certificate["role"] != "node":
        raise InvalidArgument(
            f"the certificate in {directory} has the role {certificate['role']!r}, "
            "but a server needs the role 'node'"
        )
    if certificate["remaining_days"] < 0:
        raise InvalidArgument(
            f"the certificate in {directory} expired at {certificate['expires_at']}"
        )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.set_alpn_protocols(["h2"])
    context.load_verify_locations(directory / certificates.AUTHORITY_CERTIFICATE_NAME)
    certificates.load_certificate_chain(context, directory)
    return context


class TlsProxy:
    """Forwards each connection to the socket that `get_socket_path` gives for its user's name.

    That name is None for the other roles, which may read every table.
    """

    def __init__(self, client: Client, get_socket_path: Callable[[str | None], Path]) -> None:
        self._client = client
        self._get_socket_path = get_socket_path
        self._revoked_serial_numbers: set[str] = set()
        self._has_revocations = asyncio.Event()  # No connection is forwarded before.
        self._connections: dict[asyncio.StreamWriter, Identity] = {}

    async def start_server(self, host: str, port: int, context: ssl.SSLContext) -> asyncio.Server:
        loop = asyncio.get_running_loop()
        threading.Thread(target=self._poll_revocations, args=[loop], daemon=True).start()
        return await asyncio.start_server(
            self._forward_connection,
            host,
            port,
            ssl=context,
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS,
        )

    def _poll_revocations(self, loop: asyncio.AbstractEventLoop) -> None:
        """The last list stays in effect while the masters are down."""
        while not loop.is_closed():
            with contextlib.suppress(Error, RuntimeError):  # The latter once `loop` is closed.
                loop.call_soon_threadsafe(self._apply_revocations, self._fetch_revocations())
            time.sleep(REVOCATION_POLL_INTERVAL_SECONDS)

    def _fetch_revocations(self) -> set[str]:
        """Masters of a release without revocations do not serve the policy."""
        try:
            return set(self._client.get_access_policy().revoked_serial_numbers)
        except Error:
            if self._client.get_cluster_status()["feature_level"] >= REVOCATION_FEATURE_LEVEL:
                raise
            return set()

    def _apply_revocations(self, serial_numbers: set[str]) -> None:
        self._revoked_serial_numbers = serial_numbers
        self._has_revocations.set()
        for writer, identity in self._connections.items():
            if self._is_revoked(identity):
                writer.transport.abort()

    def _is_revoked(self, identity: Identity) -> bool:
        return identity.role != "node" and identity.serial_number in self._revoked_serial_numbers

    async def _forward_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(asyncio.CancelledError):
            identity = _parse_identity(writer.get_extra_info("peercert"))
            await self._has_revocations.wait()
            if identity is None or self._is_revoked(identity):
                return
            self._connections[writer] = identity
            try:
                socket_path = self._get_socket_path(
                    identity.name if identity.role == "user" else None
                )
                server_reader, server_writer = await asyncio.open_unix_connection(
                    socket_path, limit=BUFFER_BYTES
                )
                await asyncio.gather(
                    _copy_stream(reader, server_writer), _copy_stream(server_reader, writer)
                )
            finally:
                del self._connections[writer]


def _parse_identity(certificate: dict[str, Any]) -> Identity | None:
    """Returns None for a certificate that the servers would give no role."""

    def get_attribute(key: str) -> str:
        subject = certificate["subject"]
        values = [value for attributes in subject for name, value in attributes if name == key]
        return values[0] if len(values) == 1 else ""

    role, name = get_attribute("organizationalUnitName"), get_attribute("commonName")
    if role not in certificates.ROLES or (role == "user" and not name):
        return None
    return Identity(role, name, f"{abs(int(certificate['serialNumber'], 16)):x}")


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while (data := await reader.read(BUFFER_BYTES)) and not writer.is_closing():
            writer.write(data)
            await writer.drain()
