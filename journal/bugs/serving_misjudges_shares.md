# Serving misjudged shares

**Found by.** A model that read the code in an earlier round.

**Symptom.** A client of large new bodies was charged no more than one of small bodies. A client that repeated a cancelled or
refused request for a new block waited behind history.

**Cause.** The estimated size was corrected only in the history queue. A group's one copy at priority was spent on the request, not
on the data.

**Fix.** Each queue corrects its own charges. A request that gets no data, also because its connection ends, restores the priority.
A new block that is refused after its read keeps its estimated charge, so that repeating it is not free.

**Cost.** None.

**Tests.** `relay_flows_are_charged_the_size_of_their_responses` and `request_without_data_keeps_its_priority`.
