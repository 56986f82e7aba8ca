import random

UNKNOWN_OUTCOME_CODES = frozenset({"UNAVAILABLE", "DEADLINE_EXCEEDED", "INTERNAL", "CANCELLED", "UNKNOWN"})
RETRYABLE_CODES = UNKNOWN_OUTCOME_CODES | {"RESOURCE_EXHAUSTED"}
GATEWAY_CODES = RETRYABLE_CODES | {
    "INVALID_ARGUMENT",
    "OUT_OF_RANGE",
    "FAILED_PRECONDITION",
    "UNAUTHENTICATED",
    "PERMISSION_DENIED",
    "NOT_FOUND",
    "UNIMPLEMENTED",
    "ALREADY_EXISTS",
    "ABORTED",
    "DATA_LOSS",
}

_MIN_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 2.0


class SkylineError(Exception):
    """A failed call, or the reason why a standing query has ended or is interrupted.

    code is the name of a gRPC status code, such as INVALID_ARGUMENT.
    """

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


def create_closed_error() -> SkylineError:
    return SkylineError("CANCELLED", "the client is closed")


def describe_exception(exception: BaseException) -> str:
    """Avoids repr, which for some errors of aiohttp has the request's headers, and so the token."""
    return f"{type(exception).__name__}: {exception}".removesuffix(": ")


def compute_backoff_seconds(failure_count: int) -> float:
    """Returns a jittered delay that doubles with failure_count, which starts at 1."""
    return min(_MAX_BACKOFF_SECONDS, _MIN_BACKOFF_SECONDS * 2.0 ** min(failure_count - 1, 16)) * random.uniform(0.5, 1)
