# A very slow HTTPS upload is closed

Found by a tester, a model, that tried the fixes.

**How it showed.** One that moved under 16 KiB a minute was closed after 60 s.

**Cause.** Progress was measured by the body, which moves only once a TLS record is whole.

**Fix.** Over TLS it is measured by the bytes that OpenSSL has read.

**Cost.** A slow client keeps its turn for as long as it moves.

**Test.** The case `steady-slow-tls-upload-is-closed`.
