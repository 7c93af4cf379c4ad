# Whose credentials read S3

## The problem

`object_store` has its own short chain: keys, a web identity, two kinds of container, and then the machine's role. Whatever it does not know, it passes over. An independent check found that `AWS_PROFILE`, and a container's URI without
a token file, silently read as the machine. `AWS_EC2_METADATA_DISABLED` was ignored, and empty keys were used. With no credentials at all, the failure to reach the metadata counted as an outage, so `baton run` said nothing for 120 s.

## The options

| option | for | against |
| --- | --- | --- |
| Refuse the variables that it does not know | a few lines | Analysts' machines have profiles and SSO, and the list is never finished. |
| Read profiles ourselves | no dependency | Roles, SSO and processes would all be ours to write. |
| **`aws-config` behind `object_store`'s trait** | It does what AWS's other tools do. | It brings a second HTTP client and `aws-lc`, and has no IMDSv1. |

Keys in the variables still go straight to `object_store`, so such a process reads no file and starts none of that library.

## Where the library is not enough

- **Its chain passes over a missing profile,** and over a role whose source profile is missing. The first guess was that the library would end that kind of bug, but it too goes on to the machine's role. For those two, only the profile's provider is asked.
- **Its cache belongs to its own clients.** `credentials.rs` keeps one outcome for the process, and renews it after half of the time that is left. If that fails, the old credentials serve until they expire.
  The chain is built anew each time, so a replaced file or a new SSO login needs no restart.

Any failure to get credentials is a refusal. A submission names it at once, and a run tries again, as it does for credentials that the store refuses.

## The bucket's name

With a virtual-hosted style, `object_store` takes an endpoint for the bucket's own. So every `s3://` name read that one bucket. The name is now put before the host, unless it is there already, and refused where it cannot be: before an address, or with capitals.

All of this is tested against mocks on loopback (`tests/harness/credentials.py`), and none against AWS. Every test process has the metadata switched off, and the addresses of such services on a closed port.
