import os
import re
import ssl
from pathlib import Path
from typing import Optional, Union

import grpc

File = Union[str, os.PathLike]


def authorization(token: Optional[str]) -> tuple:
    """The gRPC metadata for a token. The default is in the file KEEL_TOKEN_FILE, or KEEL_TOKEN."""
    source = "token" if token else "KEEL_TOKEN"
    if not token and (file := os.environ.get("KEEL_TOKEN_FILE")):
        source = f"The file {file} (KEEL_TOKEN_FILE)"
        token = _read("KEEL_TOKEN_FILE", file).strip().partition("\n")[0]
    else:
        token = token or os.environ.get("KEEL_TOKEN")
        if not token:
            return ()
    if not isinstance(token, str):
        raise TypeError(f"token must be the token's text, not {type(token).__name__}.")
    token = token.lstrip("\ufeff").strip()
    # gRPC would quote a value that it cannot send, in its error and in its log.
    if not re.fullmatch(r"keel_[0-9]+_[A-Za-z0-9_-]+", token):
        raise ValueError(
            f"{source} does not hold an access token: give one as 'keel token create' printed it, "
            "with no quotes or other words."
        )
    return (("authorization", f"Bearer {token}"),)


def trust(tls_ca: Optional[File]) -> Optional[grpc.ChannelCredentials]:
    """Trusts only the CAs in a file, by default KEEL_TLS_CA. With no file there is no TLS."""
    source = "tls_ca" if tls_ca else "KEEL_TLS_CA"
    file = tls_ca or os.environ.get(source)
    if not file:
        return None
    # Only the comments between certificates can have other characters.
    roots = _read(source, file).encode("ascii", "replace")
    try:
        # Given no certificates, gRPC would trust the system's CAs. Damaged ones fail every call.
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=roots.decode())
    except (ssl.SSLError, ValueError) as error:
        raise ValueError(
            f"The file {file} ({source}) does not hold certificates in PEM, or one is damaged or indented."
        ) from error
    return grpc.ssl_channel_credentials(roots)


def _read(source: str, file: File) -> str:
    """No error quotes the contents, also where they were given in place of the file's name."""
    if re.search(r"keel_[0-9]+_[\w-]{43}|-----BEGIN", str(file)):
        raise ValueError(f"{source} must be the name of a file, not its contents.")
    try:
        return Path(file).expanduser().read_text("utf-8-sig")
    except UnicodeDecodeError:
        raise ValueError(
            f"The file {file} ({source}) is not text in UTF-8: convert it from UTF-16 or a binary form."
        ) from None
    except OSError as error:
        raise OSError(error.errno, f"{source} cannot be read: {error.strerror}", str(file)) from None
