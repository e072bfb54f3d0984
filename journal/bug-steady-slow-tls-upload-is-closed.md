# A very slow HTTPS upload is closed

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** One that moved under 16 KiB a minute was closed after 60 s.

**Likely cause.** Progress is measured by the body, which moves only once a TLS record is whole.

**Not yet tried.** The socket's bytes could be counted.

**Test.** The case `steady-slow-tls-upload-is-closed`, expected to fail.
