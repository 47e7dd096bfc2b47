# seeds-18: a reference that an undo has set is NULL once the undo is logged

Status: open. Probably a wrong answer of the product, and not a fault of the checker.

**How it showed.** Seed 9310 at be17713d, in the story of migrations. Deleting client 500 nulled the reference of visit 3. That visit was deleted, and another was inserted with its key. Client 500 was inserted again.
Without syncing in between, a member then restored a lost write that pointed visit 3 at the deleted client 400, undid the delete of client 500, and later undid that of client 400.
Her device showed visit 3 with client 500. Once all was logged, the first device to be checked had NULL there, although nobody else had written.

**Cause.** Not established. The undo gave the old visit's reference to the new one, although [the guide](../../docs/guide/undoing.md) says that a reference which has been set since is left alone.
The model takes on what the device shows after an undo, so it noticed only that the pending and the confirmed rows differ.

**Fix.** None has been tried.
