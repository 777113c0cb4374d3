# Joiners that adopt shards may deny certificates (suspected)

- **Found by:** a model that read the code.
- **Suspected cause:** `is_receiving` counts only raw certificates, so a joiner that is still adopting shards votes as a denier. Enough of
  them could outvote the holders of coded certificates.
- **Runs:** beside 130 holders, 150 joiners omitted none, and a rebuild after the holders had left had every certificate. With 260 joiners on
  6 cores, none finished in 190 s; that was not traced.
- **Fix and test:** none.

Closed by the [certificate schedule](../certificate-schedule.md): a block waits for a scheduled certificate, and for no other.
