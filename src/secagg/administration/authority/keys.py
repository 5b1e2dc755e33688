"""The authority's three private keys: PEM files, or one file that a passphrase encrypts.

The encrypted file takes precedence, so an interrupted change of the passphrase loses no key.
"""

import getpass
import os
import secrets
import sys
import unicodedata
from pathlib import Path

from nacl.exceptions import CryptoError
from nacl.pwhash import argon2id
from nacl.secret import SecretBox

from secagg.errors import ConfigurationError
from secagg.protocol import wire
from secagg.storage.files import sync_directory, write_durably

KEY_FILE_NAMES = ("signing-key.pem", "node-ca-key.pem", "client-ca-key.pem")
ENCRYPTED_FILE_NAME = "encrypted-keys.bin"
PASSPHRASE_VARIABLE = "SECAGG_PASSPHRASE"
NEW_PASSPHRASE_VARIABLE = "SECAGG_NEW_PASSPHRASE"
MIN_PASSPHRASE_LENGTH = 12


class _EncryptedKeys(wire.Document, frozen=True):
    salt: bytes
    pass_count: int
    memory_bytes: int
    ciphertext: bytes


def _create_box(passphrase: str, salt: bytes, pass_count: int, memory_bytes: int) -> SecretBox:
    password = unicodedata.normalize("NFC", passphrase).encode(errors="surrogateescape")
    return SecretBox(argon2id.kdf(SecretBox.KEY_SIZE, password, salt, pass_count, memory_bytes))


def _read_passphrase(variable: str, prompt: str) -> str:
    if variable in os.environ:
        return os.environ[variable]
    if not sys.stdin.isatty():
        raise ConfigurationError(f"a passphrase is required; set {variable}, or use a terminal")
    return getpass.getpass(prompt)


def read_new_passphrase() -> str:
    passphrase = _read_passphrase(NEW_PASSPHRASE_VARIABLE, "New passphrase: ")
    if len(passphrase) < MIN_PASSPHRASE_LENGTH:
        raise ConfigurationError(
            f"the new passphrase is too short: expected at least {MIN_PASSPHRASE_LENGTH} characters"
        )
    if passphrase != _read_passphrase(NEW_PASSPHRASE_VARIABLE, "Repeat it: "):
        raise ConfigurationError("the two passphrases differ; nothing was changed")
    return passphrase


def read_keys(path: Path) -> dict[str, bytes]:
    """Return the PEM text of each of `KEY_FILE_NAMES`. Asks for the passphrase if there is one."""
    encrypted_path = path / ENCRYPTED_FILE_NAME
    if not encrypted_path.exists():
        try:
            return {name: (path / name).read_bytes() for name in KEY_FILE_NAMES}
        except OSError as error:
            raise ConfigurationError(
                f"cannot read private key {error.filename}: {error.strerror}"
            ) from None
    keys = wire.decode(encrypted_path.read_bytes(), _EncryptedKeys)
    passphrase = _read_passphrase(PASSPHRASE_VARIABLE, f"Passphrase of {path}: ")
    try:
        box = _create_box(passphrase, keys.salt, keys.pass_count, keys.memory_bytes)
        pems = wire.decode(box.decrypt(keys.ciphertext), dict[str, bytes])
    except CryptoError:
        raise ConfigurationError(
            f"cannot decrypt {encrypted_path}: the passphrase is wrong, or the file is corrupt"
        ) from None
    _delete_unencrypted_keys(path)  # An interrupted `write_keys` leaves them.
    return pems


def _delete_unencrypted_keys(path: Path) -> None:
    for name in KEY_FILE_NAMES:
        (path / name).unlink(missing_ok=True)


def write_keys(path: Path, keys: dict[str, bytes], passphrase: str | None) -> None:
    if passphrase is None:
        for name, pem in keys.items():
            write_durably(path / name, pem)
        (path / ENCRYPTED_FILE_NAME).unlink(missing_ok=True)
    else:
        salt = secrets.token_bytes(argon2id.SALTBYTES)
        cost = (argon2id.OPSLIMIT_MODERATE, argon2id.MEMLIMIT_MODERATE)
        ciphertext = bytes(_create_box(passphrase, salt, *cost).encrypt(wire.encode(keys)))
        encrypted = _EncryptedKeys(salt, *cost, ciphertext)
        write_durably(path / ENCRYPTED_FILE_NAME, wire.encode(encrypted))
        _delete_unencrypted_keys(path)
    sync_directory(path)
