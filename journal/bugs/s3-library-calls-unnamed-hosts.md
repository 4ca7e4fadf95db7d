# The S3 library called hosts that nobody had named

- **Found by:** A model, by reading minio-go. Tests with a transport that opens no connection then showed each case. None was run against AWS.
- **How it showed:**
  - For a profile with `sso_role_name`, it took a token from the home folder to AWS's sign-on service.
  - With an endpoint in `eu-west-1` and `AWS_REGION=us-west-2`, it sent the records to the host of `us-west-2`. Platforms set that variable by themselves.
  - For a region that it does not know, it called the host of `us-east-1`.
  - For a profile that gives no keys, it sent the request unsigned, and the error blamed the bucket.
- **Cause:** For AWS, the library picks the host by the region and not by the endpoint. Its reader of profiles does all that it can to find keys, and takes none for an answer.
- **Fix:** The endpoint's region wins, and an unknown one is refused. A profile that would sign on is refused with the `credential_process` to use instead, and the reader is given no network in case the file changes meanwhile. A profile with no keys is an error.
- **Not taken:** Refusing an `AWS_REGION` that differs from the endpoint's. A node in one region may well keep its archive in another.
- **Tests:** `shelf.TestAProfileWithNoKeysOfItsOwnCallsNothing`, `shelf.TestRequestsGoToTheRegionThatTheEndpointNames`.
