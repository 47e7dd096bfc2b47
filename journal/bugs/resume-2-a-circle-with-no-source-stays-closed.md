# resume-2: after an old backup, a circle with no source stays closed

Status: partly fixed. It is also K33. A plain restart [now waits](known-2-a-plain-restart-empties-a-circle.md). It remains if the admin names a source that is behind, or if the members report only afterwards. The store and the other circles go on. Members keep the circle's rows in `circlestore_voided_rows`.

**How it showed.** It is what the fix of [seeds-14](seeds-14-a-circle-resumes-below-the-reference-history.md) leaves. The backup is older than the retention, and every member has read a write to both the circle and the store
which the store's source has not. The scene `such_a_circle_opens_although_its_members_report_only_after_the_restart` is an expected failure.

**Cause.** By limit A none of those copies is a source. With a recent backup the circle would go on from the log. Here nobody can fold the log's writes, so it waits for ever, and `restart --status` goes on naming its members.

**Remedies,** each with a scene in `restoring/scenes/reopening.rs`:

- To avoid it, name the furthest device with `restart --from`.
- Afterwards, restore again, and name a device that has read nothing since the backup. The whole store then goes back to the backup, under limit A.

**Fixes,** of which none has been tried:

| option | cost |
| --- | --- |
| A manager resumes the circle empty, and writes its listed rows back. | A resume would drop writes that the log has. |
| One member folds the log's writes against the store's present rows, and is the source. | A verdict in the backup could change. |
| The relay refuses such a source for the store. | It cannot tell: a device learns whether its copy is tied only once it has the cut. |
