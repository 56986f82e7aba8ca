"""Random fleets and queries, and a model of the update rules."""
import math

ANCHORS = [(41.88, -87.63), (89.99, 10), (-89.9, -120), (12, 179.999), (35.2643897, 45), (-35.2643897, -135), (1, 45), (33.75, -118.22), (51, 7), (39, -96), (30, -90)]
CARRIERS = [f"MC{index}" for index in range(8)]
TAGS = ["hazmat", "twic", "team"]
REQUIRED_FIELDS = ("price_per_mile", "rating", "hours_left", "fixes")


def offset_position(position, metres, bearing):
    lat, lon, angle = math.radians(position[0]), math.radians(position[1]), metres / 6_371_008.8
    new_lat = math.asin(max(-1, min(1, math.sin(lat) * math.cos(angle) + math.cos(lat) * math.sin(angle) * math.cos(bearing))))
    lon += math.atan2(math.sin(bearing) * math.sin(angle) * math.cos(lat), math.cos(angle) - math.sin(lat) * math.sin(new_lat))
    return math.degrees(new_lat), (math.degrees(lon) + 180) % 360 - 180


class Fleet:
    def __init__(self, rng, truck_count, kind):
        self.rng, self.truck_count = rng, truck_count
        self.kind = kind or rng.choice(["cities", "cities", "road", "road", "port", "yards", "wide"])
        self.anchors = rng.sample(ANCHORS, 1 if self.kind == "port" else rng.choice([1, 2, 5]))
        self.spread_metres = {"port": rng.choice([200, 2000]), "wide": 2e6, "road": rng.choice([2e4, 5e5])}.get(self.kind, rng.choice([3e3, 3e4, 3e5]))
        self.cloud_metres = rng.choice([300, 1000, 5000] if self.kind == "port" else [20, 300, 300, 3000])
        self.step_metres = rng.choice([0.05, 30, 300, 2000])
        self.fix_range = rng.choice([(8, 32), (3, 8)] if self.kind == "port" else [(1, 3), (3, 8), (3, 8)])
        self.criteria = rng.choice(["independent", "anticorrelated", "anticorrelated", "tariffs"])
        self.weights = rng.choice(["equal", "random", "random", "extreme"])
        self.jump_rate = rng.choice([0.002, 0.03])
        self.yards = [self.draw_position(False) for _ in range(6)]
        self.states = {}

    def describe(self):
        return {name: value for name, value in vars(self).items() if name not in ("rng", "yards", "states")}

    def draw_position(self, uses_yards=True):
        rng = self.rng
        if uses_yards and self.kind == "yards" and rng.random() < 0.5:
            return rng.choice(self.yards)
        if self.kind == "road":
            return offset_position(rng.choice(self.anchors), rng.uniform(-1, 1) * self.spread_metres, 1.0)
        return offset_position(rng.choice(self.anchors), self.spread_metres * rng.random(), rng.uniform(0, 6.2832))

    def draw_heading(self):
        return self.rng.choice([1.0, 1.0 + math.pi]) if self.kind == "road" else self.rng.uniform(0, 6.2832)

    def draw_criteria(self):
        rng = self.rng
        rating, hours = rng.random(), rng.random()
        if self.criteria == "tariffs":
            return {"price_per_mile": rng.choice([2, 2.25, 2.5]), "rating": rng.choice([4, 4.5, 5]), "hours_left": rng.choice([8, 10, 11])}
        price = rng.random() if self.criteria == "independent" else (rating + hours) / 2 + rng.gauss(0, 0.04)
        return {"price_per_mile": round(1.5 + 2 * price, 3), "rating": round(3 + 2 * rating, 2), "hours_left": round(11 * hours, 2)}

    def draw_shape(self, position):
        rng = self.rng
        if position in self.yards:
            return [(0, 0, 1), (20, 1, 1)]
        width = self.cloud_metres * (rng.choice([0.01, 10, 300]) if rng.random() < 0.03 else 1)
        return [(width * rng.random(), rng.uniform(0, 6.2832),
                 1 if self.weights == "equal" else 10.0 ** rng.randint(-12, 12) if self.weights == "extreme" and rng.random() < 0.2 else round(rng.uniform(0.1, 1), 3))
                for _ in range(rng.randint(*self.fix_range))]

    def create_fixes(self, state):
        return [{"lat": round(lat, 7), "lon": round(lon, 7), "weight": weight}
                for metres, bearing, weight in state["shape"] for lat, lon in [offset_position(state["position"], metres, bearing)]]

    def create_full_update(self, truck_id):
        rng, position = self.rng, self.draw_position()
        criteria = self.draw_criteria() if rng.random() > 0.004 else {"price_per_mile": 1.6, "rating": 4.9, "hours_left": 10}
        state = self.states[truck_id] = {"position": position, "heading": self.draw_heading(), "shape": self.draw_shape(position), **criteria}
        return {"truck_id": truck_id, **criteria, "fixes": self.create_fixes(state), "carrier_id": rng.choice(CARRIERS),
                "equipment": rng.choice(["reefer", "van"]), "tags": [tag for tag in TAGS if rng.random() < 0.5]}

    def draw_update(self, truck_id):
        rng, state, draw = self.rng, self.states.get(truck_id), self.rng.random()
        if state is None or draw < self.jump_rate:
            return self.create_full_update(truck_id)
        if draw > 0.995:
            del self.states[truck_id]
            return {"truck_id": truck_id, "remove": True}
        if draw > 0.98:
            return {"truck_id": truck_id, **rng.choice([{"available": rng.random() < 0.7}, {"carrier_id": rng.choice(CARRIERS)}, {"tags": rng.sample(TAGS, 2)}])}
        if draw > 0.85:
            name = rng.choice(["price_per_mile", "price_per_mile", "rating", "hours_left"])
            is_small_step = name == "price_per_mile" and self.criteria != "tariffs" and rng.random() < 0.7
            state[name] = round(max(0, state[name] + rng.gauss(0, 0.03)), 3) if is_small_step else self.draw_criteria()[name]
            return {"truck_id": truck_id, name: state[name]}
        if state["position"] not in self.yards or rng.random() < 0.05:
            state["position"] = offset_position(state["position"], self.step_metres * rng.uniform(0.5, 1), state["heading"])
        if rng.random() < 0.3:
            state["shape"] = self.draw_shape(state["position"])
        update = {"truck_id": truck_id, "fixes": self.create_fixes(state)}
        if rng.random() < 0.3 and self.criteria != "tariffs":
            update["hours_left"] = state["hours_left"] = round(max(0, state["hours_left"] - rng.choice([0.01, 0.05, 0.3])), 2)
        return update

    def draw_pickup(self, previous=None):
        if previous and self.rng.random() < 0.8:
            lat, lon = offset_position((previous["lat"], previous["lon"]), self.rng.choice([1, 100, 2000, 30_000]) * self.rng.random(), self.draw_heading())
        else:
            lat, lon = self.draw_position() if self.rng.random() < 0.93 else (self.rng.uniform(-89, 89), self.rng.uniform(-179, 179))
        return {"lat": round(lat, 7), "lon": round(lon, 7)}

    def draw_query(self):
        rng = self.rng
        query = {"pickup": self.draw_pickup(), "threshold": rng.choice([1.1e-6, 0.0137, 0.0537, 0.1137, 0.3137, 0.3137, 0.5137, 0.9137])}
        if rng.random() < 0.3:
            query.update(rng.choice([{"equipment": "reefer"}, {"require_tags": ["hazmat"]}, {"only_carriers": CARRIERS[:3]},
                                     {"exclude_carriers": rng.sample(CARRIERS, 2), "max_distance_miles": 100}]))
        if rng.random() < 0.15:
            query.update(rng.choice([{"max_price_per_mile": 2.4}, {"min_rating": 4}, {"max_distance_miles": round(self.spread_metres / 3000, 3) + 0.0001}]))
        if rng.random() < 0.3:
            query.update(limit=rng.choice([1, 5, 20]), offset=rng.choice([0, 0, 3]),
                         order_by=rng.choice(["price_per_mile", "distance", "rating", "hours_left", "probability", "score"]))
            if query["order_by"] == "score":
                query["score_weights"] = {"price_per_mile": 1, "distance_miles": 0.01, "rating": 0.2}
        return query


def apply_update_rules(updates):
    """Returns the fields of the truck after updates with distinct times, or None if it does not exist."""
    fields, is_removed = {}, False
    for update in sorted(updates, key=lambda update: update["observed_at_ms"]):
        if update.get("remove"):
            fields, is_removed = {}, True
        else:
            fields.update({name: value for name, value in update.items() if name != "observed_at_ms"})
            is_removed &= not all(name in update for name in REQUIRED_FIELDS)
    return None if is_removed or not all(name in fields for name in REQUIRED_FIELDS) else fields
