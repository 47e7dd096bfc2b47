# A stranger's enrolments stayed in a relay's memory

Status: fixed.

**How it showed.** 150 connections each sent an enrolment of 2 MB and closed. The relay kept them all, at six times their size, and let one go every 4 s.

**Cause.** A large message gave up its place, one of 16, as soon as it was decoded. The enrolment then waited for its turn with no deadline, and did not watch its connection.

**Fix.** The first message keeps its place until it is answered, or until its sender is known to be no stranger. That covers large greetings too. An enrolment stops waiting when its sender hangs up, or after `--handshake-ms`.

**Tests.** `a_strangers_enrolment_keeps_its_place_while_it_waits_and_does_not_wait_for_long` failed before.

**Cost.** A greeting of over 4 KiB holds one of the 16 places while its store is being opened. A stranger can hold one for twice as long as before.

**Attacked.** A stranger's greeting was sent while its store could not be opened. It kept its place until it was refused (`a_strangers_greeting_keeps_its_place_until_it_is_refused`).
