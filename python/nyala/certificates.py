"""Creates the certificate directories that mutual TLS uses."""

import ipaddress
import os
import ssl
import tempfile
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from nyala.durable_files import replace_durably
from nyala.errors import AlreadyExists, InvalidArgument

ROLES = ("node", "admin", "writer", "reader", "user")
AUTHORITY_CERTIFICATE_NAME = "ca.crt"
AUTHORITY_KEY_NAME = "ca.key"
CERTIFICATE_NAME = "tls.crt"
KEY_NAME = "tls.key"
DEFAULT_AUTHORITY_DAYS = 3650
DEFAULT_CERTIFICATE_DAYS = 365
DEFAULT_HOSTS = ("localhost", "127.0.0.1")
MAX_NAME_BYTES = 64  # RFC 5280's limit for a common name.
# A certificate is valid at once on a machine whose clock is behind by up to this much.
MAX_CLOCK_SKEW = timedelta(hours=1)


def create_authority(directory: Path, valid_days: int = DEFAULT_AUTHORITY_DAYS) -> None:
    """Writes ca.crt and ca.key. An existing authority is never replaced."""
    for file_name in (AUTHORITY_KEY_NAME, AUTHORITY_CERTIFICATE_NAME):
        if (directory / file_name).exists():
            raise AlreadyExists(
                f"{directory / file_name} exists; a new authority needs another directory"
            )
    key = ec.generate_private_key(ec.SECP256R1())
    # Distinct names let one ca.crt hold an old and a new authority.
    subject = x509.Name(
        [x509.NameAttribute(NameOID.COMMON_NAME, f"Nyala authority {os.urandom(4).hex()}")]
    )
    expiry = datetime.now(UTC) + timedelta(days=valid_days)
    certificate = (
        _start_certificate(subject, key, subject, expiry, is_authority=True)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .sign(key, hashes.SHA256())
    )
    _write_key(directory / AUTHORITY_KEY_NAME, key)
    _write_certificate(directory / AUTHORITY_CERTIFICATE_NAME, certificate)


def issue_certificate(
    directory: Path,
    authority_directory: Path,
    role: str,
    name: str | None = None,
    hosts: Sequence[str] = DEFAULT_HOSTS,
    valid_days: int = DEFAULT_CERTIFICATE_DAYS,
    replace: bool = False,
) -> None:
    """Writes ca.crt, tls.crt and tls.key. The certificate expires no later than its authority.

    `hosts` are the names under which HTTP clients reach a node. Other roles ignore them.
    """
    if role == "user" and not name:
        raise InvalidArgument("the role user needs a name, to which grants refer; pass --name")
    name = name or role
    if role not in ROLES:
        raise InvalidArgument(f"role {role!r} is not one of {', '.join(ROLES)}")
    if len(name.encode()) > MAX_NAME_BYTES:
        raise InvalidArgument(f"name {name!r} is longer than {MAX_NAME_BYTES} bytes")
    if (directory / AUTHORITY_KEY_NAME).exists():
        raise InvalidArgument(
            f"{directory} holds an authority's key, which must not reach servers or clients; "
            "choose another directory"
        )
    if (directory / KEY_NAME).exists() and not replace:
        raise AlreadyExists(f"{directory / KEY_NAME} exists; pass --replace to renew it")
    authority, authority_key = _load_authority(authority_directory)

    key = ec.generate_private_key(ec.SECP256R1())
    subject = x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role),
            x509.NameAttribute(NameOID.COMMON_NAME, name),
        ]
    )
    expiry = min(datetime.now(UTC) + timedelta(days=valid_days), authority.not_valid_after_utc)
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = _start_certificate(subject, key, authority.subject, expiry, is_authority=False)
    if role == "node":
        usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        builder = builder.add_extension(
            x509.SubjectAlternativeName(map(_convert_host, hosts)), critical=False
        )
    certificate = (
        builder.add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()),
            critical=False,
        )
        .sign(authority_key, hashes.SHA256())
    )
    _write_key(directory / KEY_NAME, key)
    _write_certificate(directory / CERTIFICATE_NAME, certificate)
    _write_file(
        directory / AUTHORITY_CERTIFICATE_NAME,
        (authority_directory / AUTHORITY_CERTIFICATE_NAME).read_bytes(),
        0o644,
    )


def load_certificate_chain(context: ssl.SSLContext, directory: Path) -> None:
    """Raises InvalidArgument where OpenSSL would prompt for the passphrase of an encrypted key."""
    key_path = directory / KEY_NAME

    def refuse_passphrase() -> str:
        raise InvalidArgument(
            f"cannot load {key_path}: the key is encrypted; `openssl pkey` removes its passphrase"
        )

    context.load_cert_chain(directory / CERTIFICATE_NAME, key_path, refuse_passphrase)


def describe_certificate(directory: Path) -> dict[str, Any]:
    """Describes tls.crt, or ca.crt in an authority's directory."""
    is_authority = (directory / AUTHORITY_KEY_NAME).exists()
    certificate = _load_certificate(
        directory / (AUTHORITY_CERTIFICATE_NAME if is_authority else CERTIFICATE_NAME)
    )

    def get_attribute(oid: x509.ObjectIdentifier) -> str:
        return ",".join(str(each.value) for each in certificate.subject.get_attributes_for_oid(oid))

    return {
        "role": "authority" if is_authority else get_attribute(NameOID.ORGANIZATIONAL_UNIT_NAME),
        "name": get_attribute(NameOID.COMMON_NAME),
        "serial_number": f"{abs(certificate.serial_number):x}",
        "issuer": certificate.issuer.rfc4514_string(),
        "expires_at": certificate.not_valid_after_utc.isoformat(),
        "remaining_days": (certificate.not_valid_after_utc - datetime.now(UTC)).days,
    }


def _start_certificate(
    subject: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    issuer: x509.Name,
    expiry: datetime,
    is_authority: bool,
) -> x509.CertificateBuilder:
    key_usage = x509.KeyUsage(
        digital_signature=not is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(min(datetime.now(UTC), expiry) - MAX_CLOCK_SKEW)
        .not_valid_after(expiry)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _convert_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        if not host or not host.isascii() or ":" in host:
            raise InvalidArgument(
                f"host {host!r} is not an IP address or an ASCII host name without a port"
            ) from None
        return x509.DNSName(host)


def _load_certificate(path: Path) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(path.read_bytes())
    except ValueError:
        raise InvalidArgument(f"{path} is not a PEM certificate") from None


def _load_authority(directory: Path) -> tuple[x509.Certificate, ec.EllipticCurvePrivateKey]:
    key_path = directory / AUTHORITY_KEY_NAME
    certificate_path = directory / AUTHORITY_CERTIFICATE_NAME
    if not key_path.exists():
        raise InvalidArgument(f"{key_path} is missing; `nyala cert create-authority` creates it")
    certificate = _load_certificate(certificate_path)
    try:
        key = serialization.load_pem_private_key(key_path.read_bytes(), password=None)
    except (TypeError, ValueError):
        raise InvalidArgument(f"{key_path} is not an unencrypted PEM key") from None
    if (
        not isinstance(key, ec.EllipticCurvePrivateKey)
        or key.public_key() != certificate.public_key()
    ):
        raise InvalidArgument(
            f"{key_path} is not the EC key of the first certificate in {certificate_path}"
        )
    if certificate.not_valid_after_utc <= datetime.now(UTC):
        raise InvalidArgument(
            f"{certificate_path} expired on {certificate.not_valid_after_utc:%Y-%m-%d}; "
            "create a new authority"
        )
    return certificate, key


def _write_key(path: Path, key: ec.EllipticCurvePrivateKey) -> None:
    contents = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    _write_file(path, contents, 0o600)


def _write_certificate(path: Path, certificate: x509.Certificate) -> None:
    _write_file(path, certificate.public_bytes(serialization.Encoding.PEM), 0o644)


def _write_file(path: Path, contents: bytes, mode: int) -> None:
    """Replaces `path` atomically. Only its owner can read the file before it has `mode`."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as file:
        file.write(contents)
        os.fchmod(file.fileno(), mode)
    replace_durably(Path(file.name), path)
