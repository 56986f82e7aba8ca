import asyncio
import inspect
import math
import time
from collections.abc import Awaitable, Callable

from ._errors import RETRYABLE_CODES, SkylineError, describe_exception

TokenProvider = Callable[[], str | Awaitable[str]]

# A gateway learns a new token or signing key within this time.
_RENEWAL_TIMEOUT_SECONDS = 10
_MIN_PROVIDER_INTERVAL_SECONDS = 1


def _require_well_formed_token(token: object) -> str:
    if not (isinstance(token, str) and token.isascii() and token.isprintable()):
        raise ValueError("token must be printable ASCII; strip the line break of a token file")
    return token


class TokenSource:
    """A fixed token, or the latest one of a provider, which is asked again after a refusal."""

    def __init__(self, token: str | TokenProvider | None) -> None:
        self._provider = token if callable(token) else None
        self._token = None if token is None or callable(token) else _require_well_formed_token(token)
        self._request: asyncio.Task[str | Exception] | None = None
        self._requested_at = -math.inf
        self._needs_renewal = False
        # Whether a gateway has accepted a token since the last refusal. A first token that is refused is not retried.
        self._was_accepted = False
        # Whether a gateway has accepted any token. From then on, standing queries wait for a valid one without a limit.
        self._was_ever_accepted = False
        self._provided_at = math.inf
        self._retry_deadline = -math.inf

    async def get_token(self) -> str | None:
        if self._provider is None:
            return self._token
        now = time.monotonic()
        if not self._request or (self._needs_renewal and now - self._requested_at >= _MIN_PROVIDER_INTERVAL_SECONDS):
            self._needs_renewal = False
            self._requested_at = now
            self._token = None
            self._request = asyncio.create_task(self._request_token(self._provider))
        # The timeout of one call must not cancel the request that others wait for.
        result = await asyncio.shield(self._request)
        if isinstance(result, Exception):
            raise SkylineError("UNAVAILABLE", f"the token provider failed: {describe_exception(result)}") from result
        return result

    def record_acceptance(self) -> None:
        self._was_accepted = self._was_ever_accepted = True

    def record_failure(self, error: SkylineError, token: str | None, *, is_watch: bool = False) -> SkylineError:
        """Returns error, or UNAVAILABLE while a new token may still help, so that calls retry and streams resume."""
        if error.code != "UNAUTHENTICATED" or self._provider is None:
            # The other final errors, such as NOT_FOUND, follow the check of the token.
            if error.code not in RETRYABLE_CODES:
                self.record_acceptance()
            return error
        is_first_refusal = token == self._token and not self._needs_renewal
        self._needs_renewal |= is_first_refusal
        # A token can also expire unused, as during an outage.
        if self._was_accepted or (is_first_refusal and time.monotonic() - self._provided_at > _RENEWAL_TIMEOUT_SECONDS):
            self._was_accepted = False
            self._retry_deadline = time.monotonic() + _RENEWAL_TIMEOUT_SECONDS
        if (is_watch and self._was_ever_accepted) or time.monotonic() < self._retry_deadline:
            return SkylineError("UNAVAILABLE", f"the token is being renewed: {error.message}")
        return error

    async def _request_token(self, provider: TokenProvider) -> str | Exception:
        try:
            # A plain function may block. A coroutine function only creates its coroutine there.
            result = await asyncio.to_thread(provider)
            self._token = _require_well_formed_token(await result if inspect.isawaitable(result) else result)
            self._provided_at = time.monotonic()
            return self._token
        except Exception as error:
            self._needs_renewal = True
            return error
