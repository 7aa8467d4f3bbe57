//! Real mirrors: S3, and folders.

mod folder;
mod s3;

use std::{env, sync::Arc, time::Duration};

use cairn_core::{Context, Result, error};
use cairn_env::OsRuntime;
use cairn_mirror::{Access, Address, Bucket, Buckets, Secret};

use self::{folder::Folder, s3::S3};

/// A node's share of a thin line may take this long for the packs that it sends at once.
const WRITE_LIMIT: Duration = Duration::from_secs(1800);
/// For a call that moves at most [`FEW_BYTES`].
const SHORT_LIMIT: Duration = Duration::from_secs(120);
const FEW_BYTES: usize = 64 << 10;

/// How long a call may take that shows no progress while it moves about so many bytes.
fn limit_for(bytes: usize) -> Duration {
    if bytes > FEW_BYTES { WRITE_LIMIT } else { SHORT_LIMIT }
}

#[derive(Debug)]
pub struct RealBuckets;

impl Buckets for RealBuckets {
    fn own_access(&self) -> Result<Option<Access>> {
        access_from(|name| env::var(name).ok())
    }

    fn open(&self, address: &Address, access: Option<&Access>, may_create: bool) -> Result<Arc<dyn Bucket>> {
        Ok(match (address, access) {
            (Address::Folder(path), _) => {
                Arc::new(Folder::open(path, may_create).context(|| format!("can't open {address}"))?)
            }
            (Address::S3 { bucket, prefix }, Some(access)) => {
                Arc::new(S3::open(bucket, prefix, access, OsRuntime::count_cores())?)
            }
            (Address::S3 { .. }, None) => {
                return Err(error!(
                    Invalid,
                    "to reach {address}, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
                ));
            }
        })
    }
}

fn access_from(variable: impl Fn(&str) -> Option<String>) -> Result<Option<Access>> {
    // A file of variables may have been saved with CRLF.
    let get = |name| variable(name).map(|value| value.trim().to_owned()).filter(|value| !value.is_empty());
    let (key_id, key) = match (get("AWS_ACCESS_KEY_ID"), get("AWS_SECRET_ACCESS_KEY")) {
        (Some(key_id), Some(key)) => (Secret(key_id), Secret(key)),
        (None, None) => return Ok(None),
        _ => return Err(error!(Invalid, "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither")),
    };
    Ok(Some(Access {
        endpoint: ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"].into_iter().find_map(get),
        region: ["AWS_REGION", "AWS_DEFAULT_REGION"].into_iter().find_map(get),
        key_id,
        key,
        token: get("AWS_SESSION_TOKEN").map(Secret),
    }))
}

#[cfg(test)]
mod tests {
    use cairn_core::ErrorKind;

    use super::*;

    fn access(variables: &[(&str, &str)]) -> Result<Option<Access>> {
        access_from(|name| {
            variables.iter().find(|(set, _)| *set == name).map(|(_, value)| (*value).to_owned())
        })
    }

    /// Each of these is refused before a client exists, so nothing is ever asked.
    #[test]
    fn no_client_is_built_without_both_keys_or_with_a_secret_in_its_address() {
        let open = |variables: &[_]| {
            RealBuckets.open(&"s3://b/p".parse()?, access(variables)?.as_ref(), false).map(drop)
        };
        let (id, key) = (("AWS_ACCESS_KEY_ID", "hush-id"), ("AWS_SECRET_ACCESS_KEY", "hush-key\r"));
        let (endpoint, with_password) =
            (("AWS_ENDPOINT_URL", "http://127.0.0.1:1"), "http://a:hush@127.0.0.1:1");
        let token = ("AWS_SESSION_TOKEN", "hush\nhush");
        for variables in [
            &[endpoint][..],
            &[endpoint, id],
            &[id, key, (endpoint.0, with_password)],
            &[id, key, endpoint, token],
        ] {
            let refusal = open(variables).unwrap_err();
            assert!(refusal.is(ErrorKind::Invalid) && !refusal.message.contains("hush"), "{refusal}");
        }
        let given = access(&[id, key]).unwrap().unwrap();
        assert!(given.key.0 == "hush-key" && !format!("{given:?}").contains("hush"));
    }
}
