import grpc

_TRANSIENT = {"UNAVAILABLE", "OVERLOADED", "MINORITY", "DISK_FULL", "NOT_INITIALIZED"}


class KeelError(Exception):
    """A failure, with Keel's `code`.

    The `outcome` is "refused" if the call had no effect, for certain, and otherwise "unknown".
    """

    def __init__(self, code: str, outcome: str, message: str):
        super().__init__(code, outcome, message)
        self.code = code
        self.outcome = outcome
        self.message = message

    def __str__(self) -> str:
        return f"{self.message} ({self.code}, {self.outcome})"

    @property
    def transient(self) -> bool:
        """Whether the same call may succeed later, or at another broker."""
        return self.code in _TRANSIENT


def is_from_broker(error: grpc.RpcError) -> bool:
    return "keel-code" in dict(error.trailing_metadata() or ())


def from_rpc(error: grpc.RpcError) -> KeelError:
    if is_from_broker(error):
        trailers = dict(error.trailing_metadata())
        return KeelError(trailers["keel-code"], trailers["keel-outcome"], error.details())
    return KeelError("UNAVAILABLE", "unknown", f"No broker's gRPC port answered: {error.details()}")
