"""Checks answers against a brute-force computation on the change feed's state at their cuts."""
import ctypes
import os

import numpy as np

LIBRARY = ctypes.CDLL(os.path.join(os.path.dirname(os.path.abspath(__file__)), "liboracle.so"))
RADIUS_CM = 637_100_880
CM_PER_MILE = 160_934.4
TOLERANCE = 1e-9


def convert_to_points(positions):
    lat, lon = np.radians(np.rint(np.array(positions, float).reshape(-1, 2) * 1e7) / 1e7).T
    return np.rint([RADIUS_CM * np.cos(lat) * np.cos(lon), RADIUS_CM * np.cos(lat) * np.sin(lon), RADIUS_CM * np.sin(lat)]).T.astype(np.int64)


def matches_filter(truck, query):
    return (truck.get("available", True) and not truck.get("held") and not truck.get("expired")
            and query.get("equipment") in (None, truck.get("equipment"))
            and set(query.get("require_tags", ())) <= set(truck.get("tags", ()))
            and ("only_carriers" not in query or truck.get("carrier_id") in query["only_carriers"])
            and truck.get("carrier_id") not in query.get("exclude_carriers", ()))


class History:
    def __init__(self, changes):
        self.changes = sorted(changes, key=lambda change: change["version"])
        indexes = {}
        self.truck_indexes = np.array([indexes.setdefault(change["truck_id"], len(indexes)) for change in self.changes])
        self.truck_count = len(indexes)
        self.partitions = np.array([change["partition"] for change in self.changes])
        self.sequences = np.array([change["sequence"] for change in self.changes], np.int64)
        clouds = [(change.get("truck") or {}).get("fixes", []) for change in self.changes]
        self.fix_counts = np.array([len(cloud) for cloud in clouds], np.int64)
        self.fix_starts = np.cumsum(self.fix_counts) - self.fix_counts
        self.points = convert_to_points([(fix["lat"], fix["lon"]) for cloud in clouds for fix in cloud])
        self.weights = np.array([fix["weight"] / total for cloud in clouds for total in [sum(fix["weight"] for fix in cloud)] for fix in cloud])
        self.cached_cut = self.cached_indexes = None
        self.max_error = 0.0

    def list_changes_at(self, cut):
        """Returns the index of each existing truck's highest-version change within cut."""
        if cut != self.cached_cut:
            padded = np.array(list(cut) + [0] * 4096, np.int64)
            included = np.flatnonzero(self.sequences <= padded[self.partitions])
            latest = np.full(self.truck_count, -1)
            np.maximum.at(latest, self.truck_indexes[included], included)
            self.cached_cut, self.cached_indexes = cut, [index for index in latest.tolist() if index >= 0 and self.changes[index].get("truck")]
        return self.cached_indexes

    def compute_answer(self, query, cut):
        """Returns (truck, probability, expected distance) by id, for the trucks that reach the threshold less the tolerance."""
        indexes = [index for index in self.list_changes_at(cut) if matches_filter(self.changes[index]["truck"], query)]
        if not indexes:
            return {}
        trucks = [self.changes[index]["truck"] for index in indexes]
        costs = np.rint(np.array([(t["price_per_mile"], -t["rating"], -t["hours_left"]) for t in trucks]) * 1000).astype(np.int32)
        counts = self.fix_counts[indexes]
        ends = np.cumsum(counts)
        starts = ends - counts
        fixes = np.repeat(self.fix_starts[indexes] - starts, counts) + np.arange(ends[-1])
        chords = ((self.points[fixes] - convert_to_points([query["pickup"]["lat"], query["pickup"]["lon"]])) ** 2).sum(axis=1)
        miles = 2 * RADIUS_CM * np.arcsin(np.minimum(1, np.sqrt(chords) / (2 * RADIUS_CM))) / CM_PER_MILE
        weights = self.weights[fixes]
        is_in_radius = (miles <= query.get("max_distance_miles", 1e9)).astype(np.uint8)
        probabilities = np.zeros(len(trucks))
        LIBRARY.compute_probabilities(len(trucks), *(ctypes.c_void_p(array.ctypes.data) for array in (costs, starts, ends, chords, weights, is_in_radius, probabilities)))
        distances = np.add.reduceat(miles * weights, starts)
        return {trucks[i]["truck_id"]: (trucks[i], probabilities[i], distances[i]) for i in np.flatnonzero(probabilities >= query["threshold"] - TOLERANCE)
                if trucks[i]["price_per_mile"] <= query.get("max_price_per_mile", 1e9) and trucks[i]["rating"] >= query.get("min_rating", 0)}

    def find_error(self, query, cut, members, total_count):
        exact = self.compute_answer(query, cut)
        for truck_id, member in members.items():
            if truck_id not in exact:
                return f"{truck_id} is no member, but has {member['probability']}"
            truck, probability, distance = exact[truck_id]
            if abs(probability - member["probability"]) > TOLERANCE:
                return f"{truck_id} has {member['probability']}, expected {probability}"
            self.max_error = max(self.max_error, abs(probability - member["probability"]))
            if ("limit" in query or query.get("include_details")) and (
                    member.get("truck") != truck or abs(member["expected_distance_miles"] - distance) > 1e-5 + 1e-4 * (distance > 12_000)):
                return f"{truck_id} has the details {member}, expected {truck} at {distance}"
        required_ids = {truck_id for truck_id, entry in exact.items() if entry[1] >= query["threshold"] + 1e-13}
        if "limit" not in query:
            missing = [(truck_id, exact[truck_id][1]) for truck_id in required_ids - members.keys()]
            return f"missing members {missing[:3]}" if missing else None
        if not len(required_ids) <= total_count <= len(exact):
            return f"total_count is {total_count}, expected {len(required_ids)}"
        if len(required_ids) < len(exact):
            return None
        order = query.get("order_by", "probability")
        keys = {truck_id: (get_sort_key(query, order, *entry), entry[2]) for truck_id, entry in exact.items()}
        expected = sorted(keys.values())[query.get("offset", 0):][:query["limit"]]
        actual = sorted(keys[truck_id] for truck_id in members)
        has_exact_ties = order in ("price_per_mile", "rating", "hours_left")
        tolerance = 2e-9 if order == "probability" else 2e-6
        if len(actual) != len(expected) or any(
                abs(a[0] - b[0]) > tolerance or has_exact_ties and abs(a[1] - b[1]) > 2e-6 for a, b in zip(actual, expected)):
            return f"the window has the keys {actual[:5]} ({len(actual)}), expected {expected[:5]} ({len(expected)})"
        return None


def get_sort_key(query, order, truck, probability, distance):
    if order == "score":
        return sum(weight * {"price_per_mile": truck["price_per_mile"], "distance_miles": distance, "rating": -truck["rating"],
                             "hours_left": -truck["hours_left"]}[name] for name, weight in query["score_weights"].items())
    return {"price_per_mile": truck["price_per_mile"], "distance": distance, "rating": -truck["rating"],
            "hours_left": -truck["hours_left"], "probability": -probability}[order]
