"""The enrollment steps that `secagg site` and `secagg coordinator` share."""

from pathlib import Path
from typing import TYPE_CHECKING

from secagg.cli.output import print_line

if TYPE_CHECKING:
    from secagg.configuration import ClientDirectory, NodeDirectory


def write_request(
    directory: "ClientDirectory | NodeDirectory", request: bytes, output_path: Path | None
) -> None:
    from secagg.identity.issuance import decode_request

    output_path = output_path or directory.path / f"{directory.config.name}.csr"
    output_path.write_bytes(request)
    print_line(f"Send {output_path} to the authority. It holds no secret.")
    print_line(f"Key fingerprint: {decode_request(request).fingerprint}")


def install_and_report(directory: "ClientDirectory | NodeDirectory", path: Path) -> None:
    from secagg.administration.provisioning.enrollment import install_certificate
    from secagg.identity.certificates import load_certificate

    certificate = load_certificate(path)
    install_certificate(directory, certificate)
    print_line(
        f"Installed the certificate of {directory.config.name}, "
        f"valid until {certificate.not_valid_after_utc:%Y-%m-%d}."
    )
