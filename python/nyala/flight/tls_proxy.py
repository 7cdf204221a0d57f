"""Mutual TLS in front of the Flight server's Unix socket.

pyarrow's own TLS exposes neither a minimum protocol version nor the organizational unit of the
client's certificate, which names its role.
"""

import asyncio
import contextlib
import ssl
from pathlib import Path

from nyala import certificates
from nyala.errors import InvalidArgument

HANDSHAKE_TIMEOUT_SECONDS = 30
BUFFER_BYTES = 1 << 20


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


async def start_tls_proxy(
    host: str, port: int, context: ssl.SSLContext, socket_path: Path
) -> asyncio.Server:
    """Forwards the connections of clients with any role, since every role may read."""

    async def forward_connection(
        reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(asyncio.CancelledError):
            if _has_role(writer):
                server_reader, server_writer = await asyncio.open_unix_connection(
                    socket_path, limit=BUFFER_BYTES
                )
                await asyncio.gather(
                    _copy_stream(reader, server_writer), _copy_stream(server_reader, writer)
                )

    return await asyncio.start_server(
        forward_connection, host, port, ssl=context, ssl_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS
    )


def _has_role(writer: asyncio.StreamWriter) -> bool:
    roles = [
        value
        for attributes in writer.get_extra_info("peercert")["subject"]
        for name, value in attributes
        if name == "organizationalUnitName"
    ]
    return len(roles) == 1 and roles[0] in certificates.ROLES


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while (data := await reader.read(BUFFER_BYTES)) and not writer.is_closing():
            writer.write(data)
            await writer.drain()
