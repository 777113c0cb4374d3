# A reader's `local_error` never ended

- **Found by:** a model that checked the record of clients' requests.
- **How it showed:** one flipped bit in a certificate file of a reader left a permanent `local_error`. So did a lost log.
- **Cause:** the store required the lost data, and a reader fetches only what a stream awaits.
- **Fix:** a reader stops requiring lost certificates, and fetches them when a read needs them. It discards the
  [lost bodies](copy_during_prune_stays_damaged.md) of sealed epochs, and fetches unsealed ones again. Nobody counts on a reader's copies.
- **Cost:** the download of the lost unsealed bodies.
- **Tests:** `reader_ends_the_report_of_lost_bodies_and_certificates_without_a_read`, `checks/regressions/reader_never_repairs_damage.py`.
