"""The JSON form of the messages in skyline.proto."""

from typing import Literal, NotRequired, Required, TypedDict


class Position(TypedDict):
    lat: float
    lon: float


class Fix(Position, total=False):
    weight: float
    accuracy_meters: float


class Truck(TypedDict):
    truck_id: str
    price_per_mile: float
    rating: float
    hours_left: float
    fixes: list[Fix]
    equipment: NotRequired[str]
    carrier_id: NotRequired[str]
    tags: NotRequired[list[str]]
    available: bool
    expired: bool
    held: NotRequired[bool]


class Update(TypedDict, total=False):
    truck_id: Required[str]
    price_per_mile: float
    rating: float
    hours_left: float
    fixes: list[Fix]
    equipment: str
    carrier_id: str
    tags: list[str]
    available: bool
    observed_at_ms: int
    remove: bool


class ApiError(TypedDict):
    code: str
    message: str


class UpdateResult(TypedDict, total=False):
    """Holds either error, or partition, sequence and applied."""

    truck_id: Required[str]
    partition: int
    sequence: int
    applied: bool
    missing_fields: list[str]
    removed: bool
    expired: bool
    partly_superseded: bool
    cluster_time_ms: int
    error: ApiError


class ScoreWeights(TypedDict, total=False):
    price_per_mile: float
    rating: float
    hours_left: float
    distance_miles: float


class HoldResponse(TypedDict):
    truck_id: str
    partition: int
    sequence: int


class Query(TypedDict, total=False):
    """The fields that a move can change. None removes a limit. The last four are the window, and require limit."""

    pickup: Position
    threshold: float
    max_distance_miles: float | None
    max_price_per_mile: float | None
    min_rating: float | None
    min_hours_left: float | None
    equipment: str | None
    require_tags: list[str] | None
    only_carriers: list[str] | None
    exclude_carriers: list[str] | None
    order_by: Literal["price_per_mile", "distance", "rating", "hours_left", "probability", "score"] | None
    score_weights: ScoreWeights | None
    limit: int | None
    offset: int | None


class Member(TypedDict):
    """The last three keys require include_details or a window."""

    truck_id: str
    probability: float
    truck: NotRequired[Truck]
    expected_distance_miles: NotRequired[float]
    fixes_observed_at_ms: NotRequired[int]


class SkylineResponse(TypedDict):
    cut: list[int]
    stale: bool
    trucks: list[Member]
    total_count: int
    hint: NotRequired[str]


class Answer(TypedDict):
    query_id: str
    revision: int
    reset: bool
    upserts: list[Member]
    removals: list[str]
    resume_token: NotRequired[str]
    total_count: NotRequired[int]


class WatchFrame(TypedDict):
    cut: list[int]
    stale: bool
    sent_at_ms: int
    answers: list[Answer]


class TruckResponse(TypedDict):
    truck: Truck
    partition: int
    sequence: int
    version: int
    fixes_observed_at_ms: int


class Rival(TypedDict):
    truck: Truck
    dominance_probability: float
    expected_distance_miles: float


class ExplainResponse(TypedDict):
    cut: list[int]
    stale: bool
    truck: Truck
    probability: float
    expected_distance_miles: float
    in_answer: NotRequired[bool]
    exclusions: list[str]
    rivals: list[Rival]
    rival_count: int


class Change(TypedDict):
    """truck is None if the truck is removed or incomplete."""

    truck_id: str
    version: int
    truck: Truck | None
    partition: int
    sequence: int
    committed_at_ms: int


class ChangePage(TypedDict):
    changes: list[Change]
    through: list[int]


class ExportedUpdate(Update, total=False):
    expired: bool
    field_times_ms: Required[dict[str, int]]


class ExportPage(TypedDict):
    """Has one update per truck, which may be removed or incomplete."""

    cut: list[int]
    updates: list[ExportedUpdate]
