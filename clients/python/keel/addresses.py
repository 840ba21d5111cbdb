import os
import re
from typing import Sequence, Union

_DEV_CLUSTER = "127.0.0.1:7500,127.0.0.1:7502,127.0.0.1:7504"
_ADDRESS = re.compile(r"(?:\[[\w:.%-]+\]|[\w.-]+):([0-9]{1,5})")


def addresses_of(servers: Union[str, Sequence[str], None]) -> list[str]:
    """The addresses in `servers`, or else in KEEL_GRPC, or else those of the dev cluster."""
    source = "servers"
    if servers is None or servers == "":
        source, servers = "KEEL_GRPC", os.environ.get("KEEL_GRPC") or _DEV_CLUSTER
    text = servers if isinstance(servers, str) else ",".join(map(str, servers))
    addresses = re.findall(r"[^\s,\ufeff]+", text)
    if not addresses:
        raise ValueError(f"{source} names no broker: write HOST:PORT, with commas between several.")
    for address in addresses:
        match = _ADDRESS.fullmatch(address)
        if not match or not 0 < int(match[1]) < 65536:
            raise ValueError(
                f"{address!r} in {source} is not an address: write HOST:PORT, "
                "such as alpha:7500 or [::1]:7500, with commas between several."
            )
    return addresses
