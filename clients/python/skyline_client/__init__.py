"""Asyncio client of the skyline engine. Messages are dictionaries in the form of the JSON API."""

from ._client import SkylineClient
from ._errors import SkylineError
from ._standing_query import AnswerChange, QueryState, StandingQuery

__all__ = ["AnswerChange", "QueryState", "SkylineClient", "SkylineError", "StandingQuery"]
