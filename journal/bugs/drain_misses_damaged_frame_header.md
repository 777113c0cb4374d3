# A drain ended although its successor had a damaged frame header

- **Found by:** the model that made the last check of the promises. fbac5cc6 has it too.
- **How it showed:** one bit of a frame header flipped in the successor's raw log. `drain` exited 0, and after the successor's restart no node had that block.
- **Cause:** a read takes the frame header from the index in memory, so the readback passed. [The check of a successor's files](drain_misses_successor_damage.md) read only those of header packs.
- **Fix:** it also reads and repairs the frame headers of the served bodies, and syncs the repair before the response.
- **Cost:** one small read for each body that a leaving client requests. It was not measured.
- **Test:** `readback_of_a_leaving_client_repairs_the_frame_headers_of_its_bodies`, and the script of this name.
