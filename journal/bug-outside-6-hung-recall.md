# One hung recall blocked its cartridge

**Found by** a model that tested tape services and catalogs.

**Symptom.** After each stall, every mover began with the same file.

**Cause.** The scheduler recorded nothing about the file that it was reading.

**Fix.** A file that stalled the drive, or failed it twice, goes last until ten stall timeouts after the next delivery.
Its reads get no doubled timeout while other files wait.

**Test.** `test_files_that_interrupt_the_drive_go_last`.

**Cost.** Each mover learns this by itself, through one stall.
