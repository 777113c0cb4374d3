# An introducer could reset its backoff by disconnecting

**Found by.** A model that simulated lying introducers.

**Symptom.** A lying introducer caused more attempts than the documented backoff allows.

**Cause.** The count of fruitless requests ended with the connection.

**Fix.** The address book's entry keeps it in memory between connections.

**Tests.** `introducer_cannot_reset_its_backoff_by_disconnecting`.
