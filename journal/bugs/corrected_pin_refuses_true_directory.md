# A directory stayed refused after its wrong pin was corrected

- **Found by:** a model that tested the fix of [abandoned_directory_below_pin](abandoned_directory_below_pin.md), which caused it. No release has it.
- **How it showed:** a directory of the kept branch had two pins above its tip, and the lower one was wrong. After one meeting with a peer of that branch, every command
  refused it, also once that pin was corrected.
- **Cause:** an anchor does not show which pin it descends from, and the record of the conflict named the highest.
- **Fix:** a conflict is recorded only if one pin is unlinked.
- **Cost:** with two unlinked pins, each start needs a peer to find the conflict again, and its error may name the other pin.
- **Tests:** `conflict_with_one_of_two_pins_ends_once_that_is_corrected`, `checks/regressions/corrected_pin_refuses_true_directory.py`.
