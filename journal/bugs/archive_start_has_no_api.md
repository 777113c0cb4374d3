# `node --archive` below a pin waits without an API

- **Found by:** a model that fixed the commands below a pin, by reading the code.
- **How it showed:** while no seed had the pin, each request hung until its timeout. So it did during the hours in which a node verifies its files.
- **Cause:** the API was bound before the start, and served only after it.
- **Fix:** after 10 s, the API of a starting archive node answers 503 and names the causes. The wait itself is needed: nothing else links the files to
  the pin.
- **Test:** `api_names_the_cause_while_an_archive_waits_for_the_headers_of_its_pin` in `crates/cli/tests/process/archive.rs`.
- **Cost:** a client that has waited through a start of over 10 s now gets 503, and must retry.
