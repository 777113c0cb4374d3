# A rebuild exited 0 over records whose certificates it held

**Found by.** Admitted in the journal of an earlier round; a model wrote the script.

**Symptom.** The seeds denied the certificates. Their holders connected and supplied them during the rebuild, which exited 0.

**Cause.** Nothing compared written records with certificates that arrived later.

**Fix.** The executor reports each record of the output that has no certificate, and `omitted.rs` compares them with what the
node holds. `rebuild` then exits 1, unless the record was written within 20 blocks of a live tip. Before it exits 0, it waits
up to 10 s for a claimant that has waiting time left.

**Cost.** A host that alone holds a valid certificate can make a rebuild exit 1 by supplying it late. The file is then indeed
incomplete; `--allow-missing-certificates` accepts it.

**Tests.** `certificate_that_arrives_after_its_record_is_reported`, `late_certificate_near_the_live_tip_is_no_omission`,
`output_that_lacks_a_held_certificate_is_an_error`, and `checks/regressions/omission_denying_seeds.py`.
