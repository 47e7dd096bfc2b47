# frontends-22: an open correction in Larkspur replaced a newer one

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** A correction that synced while the box was open was overwritten with no conflict.

**Cause.** The write was strict against the row at the time of saving.

**Fix.** It must also still have the text that the box was opened with. Otherwise the nurse is shown the new text first.

**Test.** "an open correction does not replace one that has arrived meanwhile".

**Cost.** None.
