# JSON

## Problem

The API needs strict parsing, errors that name the field, a bad update that fails alone, `"truck": null`, and 64-bit integers as numbers.

## Options

Times are the best of 40 on one core of a shared AMD EPYC.

| | Protobuf's `JsonFormat` | Jackson, mapped by descriptor (chosen) |
| --- | --- | --- |
| `{updates: []}`, a trailing value, a repeated key | accepted | refused |
| Error for a wrong type | `Not a double value: "x"` | `fixes[0].lat is "north", but must be a number` |
| Reading 10,000 updates (3.5 MB) | 40 ms | 27 ms |
| Writing 7,000 members | 2.3 ms | 0.85 ms |

Armeria's HTTP transcoding is built on `JsonFormat`, so it was not tried. Strictness decided, not speed. Requests are read into a tree, so
that one update can fail without losing the parser's position. A tree is many times larger than its text, so three are built at a time.

## Mistakes found by tests

- Lifting the request size limit for gRPC, so that a watch stream can send commands for ever, also lifted it for unary calls, which Armeria
  aggregates before it checks the message size. Now only watch streams are exempt.
- Replacing the request in Armeria's context, to meter its body, also replaced the raw path, and cut truck ids at `;`.
