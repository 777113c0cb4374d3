# A restart cleared the coverage alarm

- **Found by:** a model that tested the status page in a browser; it wrote none of the code.
- **How it showed:** a node whose history nobody could read was green 3 minutes after a restart.
- **Cause:** the alarm was in memory only, and the first periodic audit comes 18 minutes to 3 hours after a start.
- **Fix:** the node stores the alarm's counts whenever they change, and starts from them. The verdict "at risk" and the lowered
  `saved_height` return with them, and "safe" does not. The usual rules end the alarm, and the first audit comes within 68 minutes.
- **Cost:** one synced write of at most 10 KB for each audit that changes the alarm. Earlier releases ignore the file.
- **Tests:** `alarm_outlasts_restarts_until_an_audit_ends_it`, `browser_shows_the_alarm_of_an_audit_before_a_restart`.
- **Not built:** an audit at each start. With 2,000 nodes that restart at once, each would download 107 MB in the same minutes.
