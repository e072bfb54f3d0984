# MinIO's encrypted objects of several parts went unchecked

Found by a tester, a model, in release 0.8.0.

**How it showed.** Lasting damage to such an object committed, with the warning that it was unchecked.

**Cause.** The code assumed that `AES256` changes the ETag of parts on MinIO. The tester found the same ETag with and without it.

**Fix.** That ETag is binding on MinIO too. Other servers are left as they were, since nothing is known of them.

**Test.** `s3/minio_encrypted_parts_go_unchecked`.

**Cost.** A release of MinIO that makes that ETag in another way would fail such a job as damaged. Only the tests' release was tried.
