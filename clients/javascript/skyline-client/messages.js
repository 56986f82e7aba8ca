// The JSON form of the messages in skyline.proto.

/** @typedef {{lat: number, lon: number}} Position */
/** @typedef {{code: string, message: string, query_id?: string}} ApiError */

/**
 * @typedef {object} Truck
 * @property {string} truck_id
 * @property {number} price_per_mile
 * @property {number} rating
 * @property {number} hours_left
 * @property {(Position & {weight: number})[]} fixes
 * @property {string} [equipment]
 * @property {string} [carrier_id]
 * @property {string[]} [tags]
 * @property {boolean} available
 * @property {boolean} expired
 * @property {boolean} [held]
 */

/**
 * @typedef {object} Update
 * @property {string} truck_id
 * @property {number} [price_per_mile]
 * @property {number} [rating]
 * @property {number} [hours_left]
 * @property {(Position & {weight?: number, accuracy_meters?: number})[]} [fixes]
 * @property {string} [equipment]
 * @property {string} [carrier_id]
 * @property {string[]} [tags]
 * @property {boolean} [available]
 * @property {number} [observed_at_ms]
 * @property {boolean} [remove]
 */

/**
 * @typedef {object} UpdateResult Holds either `error`, or `partition`, `sequence` and `applied`.
 * @property {string} truck_id
 * @property {number} [partition]
 * @property {number} [sequence]
 * @property {boolean} [applied]
 * @property {string[]} [missing_fields]
 * @property {boolean} [removed]
 * @property {boolean} [expired]
 * @property {boolean} [partly_superseded]
 * @property {number} [cluster_time_ms] For the client library.
 * @property {ApiError} [error]
 */

/**
 * @typedef {object} HoldRequest
 * @property {string} truck_id
 * @property {string} hold_id From `createHoldId`, for each new hold.
 * @property {number} [ttl_seconds] Without it, the hold lasts until its release.
 * @property {number} [max_price_per_mile]
 */

/**
 * @typedef {object} HoldResponse
 * @property {string} truck_id
 * @property {number} partition
 * @property {number} sequence
 */

/**
 * @typedef {object} Limits
 * @property {number} [max_distance_miles]
 * @property {number} [max_price_per_mile]
 * @property {number} [min_rating]
 * @property {number} [min_hours_left]
 * @property {string} [equipment]
 * @property {string[]} [require_tags]
 * @property {string[]} [only_carriers] An empty list matches no truck.
 * @property {string[]} [exclude_carriers]
 */

/**
 * @typedef {object} Window The other properties require `limit`.
 * @property {"price_per_mile" | "distance" | "rating" | "hours_left" | "probability" | "score"} [order_by]
 * @property {{price_per_mile?: number, rating?: number, hours_left?: number, distance_miles?: number}} [score_weights]
 * @property {number} [limit]
 * @property {number} [offset]
 */

/** @typedef {{pickup: Position, threshold: number} & Limits & Window} Query */
/** @typedef {Query & {min_cut?: number[], include_details?: boolean}} SkylineRequest */

/**
 * @typedef {object} Member The last three properties require `include_details` or a window.
 * @property {string} truck_id
 * @property {number} probability
 * @property {Truck} [truck]
 * @property {number} [expected_distance_miles]
 * @property {number} [fixes_observed_at_ms]
 */

/** @typedef {Required<Member>} DetailedMember */
/** @typedef {{cut: number[], stale: boolean, trucks: Member[], total_count: number, hint?: string}} SkylineResponse */
/** @typedef {{query_id: string, revision: number, reset: boolean, upserts: Member[], removals: string[], resume_token?: string, total_count?: number}} Answer */
/** @typedef {{cut: number[], stale: boolean, sent_at_ms: number, answers: Answer[], error?: ApiError}} WatchFrame */

/**
 * @typedef {object} TruckResponse
 * @property {Truck} truck
 * @property {number} partition
 * @property {number} sequence
 * @property {number} version
 * @property {number} fixes_observed_at_ms
 */

/** @typedef {{truck: Truck, dominance_probability: number, expected_distance_miles: number}} Rival */

/**
 * @typedef {object} ExplainResponse
 * @property {number[]} cut
 * @property {boolean} stale
 * @property {Truck} truck
 * @property {number} probability
 * @property {number} expected_distance_miles
 * @property {boolean} in_answer
 * @property {string[]} exclusions
 * @property {Rival[]} rivals
 * @property {number} rival_count
 */

/**
 * @typedef {object} Change
 * @property {string} truck_id
 * @property {number} version
 * @property {Truck | null} truck Null if the truck is removed or incomplete.
 * @property {number} partition
 * @property {number} sequence
 * @property {number} committed_at_ms
 */

/** @typedef {{changes: Change[], through: number[]}} ChangePage */

/**
 * @typedef {object} ExportPage
 * @property {number[]} cut
 * @property {(Update & {expired?: boolean, field_times_ms: Record<string, number>})[]} updates One per truck, which may be removed or incomplete.
 */

/**
 * @typedef {object} NodeStatus
 * @property {number} id
 * @property {string} url
 * @property {string[]} roles
 * @property {string[]} idle_roles
 * @property {string} site
 * @property {boolean} alive
 * @property {boolean} draining
 * @property {Partial<Record<string, number>>} metrics
 * @property {number} [report_age_ms]
 */

/** @typedef {{partition: number, leader?: number, replicas: number[], sequence?: number, truck_count?: number}} PartitionStatus */
/** @typedef {{zone: string, coordinator: number, query_count?: number, candidate_count?: number, filter_count?: number}} ZoneStatus */
/** @typedef {{nodes: NodeStatus[], partitions: PartitionStatus[], zones: ZoneStatus[], control_leader?: number, problems: string[]}} StatusResponse */

export {};
