# N: Honest readers were refused for lack of room

**State:** fixed. **Against:** P77.

**How it showed.** Of 200 clients that asked one worker for a page at once, and read it at once, 27 got 503 within 2 s.
From the code, and shown by a unit test: one unread answer that is as large as the whole room had all other callers
refused.

**Cause.** The fix of [C20](C20-unread-pages-kill-a-worker.md). A page is mostly a little larger than what was reserved
for it. It then had to be let in again, without waiting, and was thrown away if the room was busy. And what one caller
held counted against the others in full.

**Fix.** An answer of up to twice its reservation is kept. One caller's answers count for at most two of the room's three
parts. All 200 clients now get their page.

**Test.** Two unit tests in `crates/frontend/src/room.rs`.

**Cost.** Answers may take up to twice the room, or one huge answer for each of two callers.
