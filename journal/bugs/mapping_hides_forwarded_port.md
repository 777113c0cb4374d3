# A mapping replaced a forwarded port with a closed one

**Found by.** A model that tested the failures of other systems' field reports.

**Symptom.** Behind two routers that both forward port 7410, the inner one mapped another port. The node advertised that, and was
no holder.

**Cause.** A mapped port always replaced the listening port.

**Fix.** Both are candidates (`peers/port_selection.rs`). A node that is dialable when it gets a mapping keeps its port.
Dial-backs test the selected port, and after a failure the other one. Only a success for the other one changes the selection, so a
liar needs two false results in a row, and the next test corrects them. A result does not name its port, so no peer has requests
for both.

**What failed.** The first version kept the listening port only after a dial-back had reached it. A node that peers dial first
never asks for one, and so still lost its port for a while.

**Cost.** With two candidates, one dial-back every 5 minutes. A node that gets its mapping before its first inbound connection
advertises the closed port until two tests have ended.

**Tests.** `open_one_of_the_mapped_and_the_listening_port_is_advertised`,
`mapping_and_false_failures_never_replace_an_open_listening_port`, and `checks/regressions/mapping_hides_forwarded_port.py`.
