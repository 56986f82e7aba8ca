# A URL with a wrong path made every truck absent

Found by an independent tester, a model. With `/v1` at the end of the URL, `getTruck` returned nothing for a stored truck in JavaScript and Python.

**Cause.** An unknown route has the same code as an absent truck, `NOT_FOUND`.

**Fix.** The clients report an absent truck only if the message is about `truck_id`, and throw otherwise. The route's code is documented, so it stays, and the fix also works with older gateways.

**Test.** `client.test.js`, and `test_url_with_a_wrong_path_is_an_error_and_not_an_absent_truck`.
