# Up to 100 disconnected duplicates were not counted

- **Found by:** a model that read the saved rule. It showed in a unit test, and was not run on processes.
- **How it showed:** 200 verified distinct ids were saved beside 100 holders of one id that the node had dialed and was no longer
  connected to. The loss of 120 of those 300 leaves 80 ids, and a rebuild needs 86.
- **Cause:** the surcharge for the first 100 duplicates counted only connected holders. The check of all reached holders began past 100.
- **Fix:** that check runs whenever the reached holders have duplicates that the surcharge does not cover. If it fails, they count in
  the surcharge.
- **Cost:** a duplicate that has left counts until a dial to it fails.
- **Test:** `disconnected_duplicates_count_although_they_are_at_most_100`.
