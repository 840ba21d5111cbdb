import os
import re
from pathlib import Path
from typing import Optional


def authorization(token: Optional[str]) -> tuple:
    """The gRPC metadata for a token. The default is in the file KEEL_TOKEN_FILE, or KEEL_TOKEN."""
    if not token and (file := os.environ.get("KEEL_TOKEN_FILE")):
        token = Path(file).read_text().strip().partition("\n")[0]
    else:
        token = token or os.environ.get("KEEL_TOKEN")
        if not token:
            return ()
    # gRPC would quote a value that it cannot send, in its error and in its log.
    if not re.fullmatch(r"keel_[0-9]+_[A-Za-z0-9_-]+", token.strip()):
        raise ValueError("That is not an access token: pass one as 'keel token create' printed it.")
    return (("authorization", f"Bearer {token.strip()}"),)
