# A test of the output's scrub timed out on a loaded machine

- **Found by:** a model that ran the executor's tests beside other work.
- **How it showed:** `running_node_repairs_decay_before_it_appends` once waited in vain for the repair.
- **Cause:** the test wrote to the open output, and then restored its modification time. A scrub between the two calls rightly
  reported that another program had changed the file.
- **Fix:** the test damages the closed file, and opens it with no time for the scrub at the start. Its assertions are unchanged.
