"""A cluster's own certificate authority, on ECDSA P-256."""

import ipaddress
import os
import secrets
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from shoal.node.config import Tls
from shoal.node.tls import CLUSTER_PREFIX
from shoal.runtime.errors import CommandError

FILES = Tls(ca="ca.pem", cert="cert.pem", key="key.pem")
MEMBER_FILES = Tls(ca=FILES.ca, cert="etcd-cert.pem", key="etcd-key.pem")
AUTHORITY_KEY = "ca-key.pem"
LIFETIME = timedelta(days=3653)
CLOCK_SKEW = timedelta(days=1)
PEM = serialization.Encoding.PEM


@dataclass(frozen=True)
class Authority:
    """A restored cluster keeps the old one's authority, so each certificate also names its `cluster`."""

    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey
    cluster: str = ""

    @classmethod
    def create(cls) -> "Authority":
        key = ec.generate_private_key(ec.SECP256R1())
        name = _name(f"Shoal authority {secrets.token_hex(4)}")
        return cls(_draft(name, name, key, signs_others=True).sign(key, hashes.SHA256()), key)

    @classmethod
    def load(cls, folder: Path) -> "Authority":
        try:
            certificate = x509.load_pem_x509_certificate((folder / FILES.ca).read_bytes())
            key = serialization.load_pem_private_key((folder / AUTHORITY_KEY).read_bytes(), password=None)
        except (ValueError, TypeError) as error:
            raise CommandError(f"cannot read {FILES.ca} and {AUTHORITY_KEY} in {folder}: {error}") from None
        if not isinstance(key, ec.EllipticCurvePrivateKey) or key.public_key() != certificate.public_key():
            raise CommandError(f"{folder / AUTHORITY_KEY} is not the key of {FILES.ca}")
        return cls(certificate, key)

    def for_new_cluster(self) -> "Authority":
        return replace(self, cluster=secrets.token_hex(8))

    def save(self, folder: Path) -> None:
        self.publish(folder)
        _write_key(folder / AUTHORITY_KEY, self.key)

    def publish(self, folder: Path) -> None:
        (folder / FILES.ca).write_bytes(self.certificate.public_bytes(PEM))

    def issue(self, folder: Path, host: str, files: Tls = FILES) -> None:
        """Writes the files for one node or member. Its certificate serves for both ends of a connection."""
        key = ec.generate_private_key(ec.SECP256R1())
        uses = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
        certificate = (
            _draft(_name(host[:64], self.cluster), self.certificate.subject, key, signs_others=False)
            .add_extension(x509.SubjectAlternativeName([_address(host)]), critical=False)
            .add_extension(uses, critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key()), critical=False)
            .sign(self.key, hashes.SHA256())
        )
        self.publish(folder)
        _write_key(folder / files.key, key)
        (draft := folder / f"{files.cert}.draft").write_bytes(certificate.public_bytes(PEM))
        draft.replace(folder / files.cert)


def located(tls: Tls, folder: Path) -> Tls:
    return Tls(ca=str(folder / tls.ca), cert=str(folder / tls.cert), key=str(folder / tls.key))


def _draft(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey, signs_others: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=signs_others,
        crl_sign=signs_others,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - CLOCK_SKEW)
        .not_valid_after(now + LIFETIME)
        .add_extension(x509.BasicConstraints(ca=signs_others, path_length=0 if signs_others else None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _name(common_name: str, cluster: str = "") -> x509.Name:
    unit = [x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, CLUSTER_PREFIX + cluster)] if cluster else []
    return x509.Name([*unit, x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _address(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _write_key(path: Path, key: ec.EllipticCurvePrivateKey) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
