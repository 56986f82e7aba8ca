// The JSON form of the messages in skyline.proto that the console uses.

/** @typedef {string | number} Int64 */
/** @typedef {{lat: number, lon: number}} Position */

/**
 * @typedef {object} Truck
 * @property {string} truck_id
 * @property {number} price_per_mile
 * @property {number} rating
 * @property {number} hours_left
 * @property {(Position & {weight: number})[]} fixes
 * @property {string} [equipment]
 */

/**
 * @typedef {object} Limits
 * @property {number} [max_distance_miles]
 * @property {number} [max_price_per_mile]
 * @property {number} [min_rating]
 * @property {number} [min_hours_left]
 * @property {string} [equipment]
 */

/** @typedef {{truck: Truck, probability: number, expected_distance_miles: number, fixes_observed_at_ms?: Int64}} Member */
/** @typedef {{query_id: string, revision: number, reset: boolean, upserts: Member[], removals: string[]}} Answer */
/** @typedef {{code: string, message: string, query_id?: string}} ApiError */
/** @typedef {{cut: Int64[], stale: boolean, answers: Answer[], error?: ApiError}} WatchFrame */

/** @typedef {{truck: Truck, dominance_probability: number, expected_distance_miles: number}} Rival */
/** @typedef {Member & {stale: boolean, rivals: Rival[]}} ExplainResponse */

/**
 * @typedef {object} NodeStatus
 * @property {number} id
 * @property {string} url
 * @property {string[]} roles
 * @property {string} site
 * @property {boolean} alive
 * @property {boolean} draining
 * @property {Partial<Record<string, number>>} metrics
 */

/** @typedef {{partition: number, leader?: number, replicas: number[], sequence: Int64, truck_count: Int64}} PartitionStatus */
/** @typedef {{zone: string, coordinator: number, query_count: Int64, candidate_count: Int64, filter_count: Int64}} ZoneStatus */
/** @typedef {{nodes: NodeStatus[], partitions: PartitionStatus[], zones: ZoneStatus[], control_leader?: number}} StatusResponse */

export {};
