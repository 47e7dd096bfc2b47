# roster-13: a second large write kept the first uploading again

Status: fixed.

**Who found it.** Independent testing of membership and sending.

**How it showed.** On a slow link, nothing was saved in 150 s.

**Cause.** A relay kept one upload for each device. The second evicted the first before the first's refusal had arrived.

**Fix.** It keeps as many bytes for each device as that can have in flight.

**Test.** `only_the_latest_uploads_are_kept_and_of_one_device_what_it_can_have_in_flight`, in the relay's `kept_uploads.rs`.

**Cost.** The relay's 128 MiB for uploads fill sooner.

**What is left.** A write is sealed with its audiences' open keys. So one that takes longer to upload than those last is sent anew each time.
