"""Builds the package for pip (PEP 517), on login nodes that have no network to fetch tools by."""

import base64
import email
import hashlib
import tarfile
import zipfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
METADATA = ROOT / "packaging" / "METADATA"
NAME = "accrete-" + email.message_from_bytes(METADATA.read_bytes())["Version"]
WHEEL = b"Wheel-Version: 1.0\nGenerator: accrete\nRoot-Is-Purelib: true\nTag: py3-none-any\n"


def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    files = {f"accrete/{file.name}": file.read_bytes() for file in _sources()}
    return _write_wheel(wheel_directory, files)


def build_editable(wheel_directory, config_settings=None, metadata_directory=None):
    return _write_wheel(wheel_directory, {"accrete.pth": bytes(ROOT)})


def build_sdist(sdist_directory, config_settings=None):
    with tarfile.open(Path(sdist_directory, f"{NAME}.tar.gz"), "w:gz") as archive:
        archive.add(METADATA, f"{NAME}/PKG-INFO")
        for file in [ROOT / "pyproject.toml", METADATA, Path(__file__).resolve(), *_sources()]:
            archive.add(file, f"{NAME}/{file.relative_to(ROOT)}")
    return f"{NAME}.tar.gz"


def _sources():
    return sorted(ROOT.glob("accrete/*.py"))


def _write_wheel(directory, files):
    info = f"{NAME}.dist-info"
    files = {**files, f"{info}/METADATA": METADATA.read_bytes(), f"{info}/WHEEL": WHEEL}
    record = [f"{name},sha256={_checksum(data)},{len(data)}\n" for name, data in files.items()]
    files[f"{info}/RECORD"] = "".join(record) + f"{info}/RECORD,,\n"
    wheel = f"{NAME}-py3-none-any.whl"
    with zipfile.ZipFile(Path(directory, wheel), "w") as archive:
        for name, data in files.items():
            archive.writestr(name, data)
    return wheel


def _checksum(data):
    return base64.urlsafe_b64encode(hashlib.sha256(data).digest()).decode().rstrip("=")
