# Deleting restarts, and checking what replaced them

## The problem

Restarts took about 11,000 lines of source and 12,600 of tests, and reached into the fold, the outbox and the loader. Every other redesign would have had to keep them working.
So they were deleted first, before [resuming](resume.md) existed. That left the new design with no test but its authors' own.

## What was kept

- The decoding and the verdicts of `Restart`, `Returned`, `Restated` and `Handover`, and the opening of a spare wrap. Stored logs have them.
- A way back for a device that had read the lost part of a log which an earlier release restarted (`sync/legacy_restarts.rs`). Without it such a device would stop for good.
  It lists its rows and reads the log again. It does not send its lost writes again, and raises no doubt.

`compatibility/version-6/restarts.tar.zst` has four stores that were left at each stage of a restart. Its check was first run with the program that wrote them, which passes.

## How the story judges

The checker was written from the design and its model, before its author had read the new code. It looks only at SQL on the devices, and at the records that the relay appends.

| option | why not |
| --- | --- |
| Extend the main story's checker | It rests on there being one log. |
| Port the old story | It had one admin who always returned, and lost the log only when all was calm. |
| Port the old attack tests | Most assert what was given back, and in which order. |

Each write inserts a numbered note in each of its audiences. So its fate can be read off any device: a row, a conflict, a voided row, or nothing.
Just before each loss the checker notes what every device shows. In the end each of those notes must be in the log, or still on that device.

## What it found

The first 360 seeds ran on code that passed its authors' tests. 97 failed, about a third of them through the checker's own mistakes. The faults were:

| kind | fault |
| --- | --- |
| erased a last copy | A circle's source was removed between its `Resume` and its checkpoint. |
| erased a last copy | A device that was revoked after the resume was greeted as any revoked one, and listed nothing. |
| changed an author's order | The first entry after a resume was refused, and the relay took the next one as the first. |
| false outcome | A second resume of a circle, at a lower cut, did not put the device's own writes in question again. |
| stuck for good | A write to a circle that its author had left waited for that circle's resume, which she would never be shown. |
| stuck for good | The store's source could not publish, behind a removal that waited for its own checkpoint. |
| wrong value | After three losses a write was sent under a migration that had taken the place of its own. |
| wrong refusal | Once a store had resumed, every add to a circle that was not yet logged was `Superseded`. |
| stuck for good | Several more, each needing two losses, a revoked source or a trimmed log. |

The model has none of these. In it a `Resume` carries its checkpoint, and a connection has no pipeline. Both were changed for good reasons when the design was built, and most faults lay in those two gaps.

What still failed then was [resume-1](bugs/resume-1-losses-in-the-middle-of-a-recovery.md).

## How sharp it is

Seventeen rules were dropped, one at a time. Eight are caught by the story, and are mutants. Keeping the old key at a resume was caught only as a store that stays closed.

At first 120 seeds did not notice a device that raises no doubt at all: some device nearly always returned the removal. So a third of the stories now end by losing a removal with all who had read it.

These were not caught in 120 seeds, before that ending was added: a returned resume that cuts the log, rows that outlive their roster, a circle that rests on a lost write, a write that had lost and is tried again,
a write without its migration, a lost resume that raises no doubt, members compared by name, and a lost revocation that spares the circles. The third to fifth have scenes, which were not run against them.

## Wrong guesses of the checker

- It took a used invite for an outsider with the store's key, once a snapshot had forgotten the code. It now counts only devices that have signed something.
- It expected a removed author to list her lost write. If she had read her removal while the log still had the write, she has rightly erased it.
- It expected a restored relay to take no write before a `Resume`. A stop now also ends when every device has reported, and none had read further.
- It took a `Resume` that was signed again under the same id for a returned one.
- Its operator gave up on a silent source before the ten minutes had passed, and did not look at the status once no device was in doubt. She now does both.
