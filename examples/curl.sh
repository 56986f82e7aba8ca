#!/usr/bin/env bash
# Adds two trucks and asks for the answer at a pickup in Chicago.
# Usage: examples/curl.sh URL
set -euo pipefail
url=$1

curl --silent --show-error --fail-with-body "$url/v1/updates" --json '{"updates": [
  {"truck_id": "curl-cheap", "price_per_mile": 2.10, "rating": 4.8, "hours_left": 9,
   "fixes": [{"lat": 41.89, "lon": -87.63, "weight": 3}, {"lat": 41.99, "lon": -87.63, "weight": 1}]},
  {"truck_id": "curl-costly", "price_per_mile": 2.60, "rating": 4.8, "hours_left": 9,
   "fixes": [{"lat": 41.92, "lon": -87.63}]}
]}'
echo

# The answer includes the updates above, unless it says "stale": true.
# curl-costly has probability 0.25: it is beaten unless curl-cheap is at its far fix.
curl --silent --show-error --fail-with-body "$url/v1/skyline" \
  --json '{"pickup": {"lat": 41.88, "lon": -87.63}, "threshold": 0.2}'
echo
