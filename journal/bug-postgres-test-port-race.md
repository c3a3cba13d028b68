# A test's PostgreSQL server sometimes did not start

**Found by** continuous integration, in `DurableProcessTest`.

## Symptom

`pg_ctl start` failed on a fresh server. The failure did not include the server's log.

## Cause

`PostgresServer` chose an ephemeral port, released it, and gave it to the server after `initdb`, a second later. Until then, and after each `crash`, the kernel could assign the port to another socket. The log of the original failure is lost, so this is the likeliest cause, not a proven one.

## Fix

The port comes from `FreePorts`, below the ephemeral range. A failure now includes the server's log.

## Test

With an ephemeral range of 1,000 ports, and a process that kept binding them, 3 of the 9 tests of `StoreIdentityTest` and `StoreBackupTest` failed with the same message. With the fix none did.

## Cost

None.
