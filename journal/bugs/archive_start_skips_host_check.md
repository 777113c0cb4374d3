# The 503 of a starting archive skips the checks of `Host` and `Origin`

- **Found by:** a model that read the fix of [`archive_start_has_no_api`](archive_start_has_no_api.md).
- **How it showed:** a request with another site's `Host` or `Origin` got the 503 and its fixed text instead of 403. A web page could so detect the node.
- **Cause:** the router for the start lacked the API's guard.
- **Fix:** both routers get it from one function.
- **Test:** `api_names_the_cause_while_an_archive_waits_for_the_headers_of_its_pin` in `crates/cli/tests/process/archive.rs`.
- **Cost:** none.
