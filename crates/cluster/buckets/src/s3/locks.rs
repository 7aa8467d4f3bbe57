//! The requests of object lock. The library signs and sends them, but doesn't know them.

use std::time::Duration;

use base64::{Engine, prelude::BASE64_STANDARD};
use cairn_core::{Error, Result, Timestamp, ensure, error};
use cairn_mirror::{Access, ObjectLock};
use hyper::{Method, Request, StatusCode};
use md5::{Digest, Md5};
use object_store::{
    ClientOptions,
    aws::{AwsAuthorizer, AwsCredential},
    client::{HttpClient, HttpConnector, ReqwestConnector},
};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use super::{Errors, element};

/// What a signature expects to be encoded in a path.
const RESERVED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b'/');
const DAY: Duration = Duration::from_secs(86_400);

type Answer = (StatusCode, String);

/// A 404 without one of S3's codes, such as a gateway gives while it has no way to the server.
fn is_foreign((status, body): &Answer) -> bool {
    *status == StatusCode::NOT_FOUND && element(body, "Code").is_none()
}

pub struct Locks {
    client: HttpClient,
    credential: AwsCredential,
    region: String,
    bucket_url: String,
    errors: Errors,
}

impl Locks {
    pub fn new(
        endpoint: &str,
        bucket: &str,
        region: &str,
        access: &Access,
        options: &ClientOptions,
        errors: Errors,
    ) -> Result<Self> {
        Ok(Self {
            client: ReqwestConnector::default().connect(options).map_err(|cause| errors.convert(cause))?,
            credential: AwsCredential {
                key_id: access.key_id.0.clone(),
                secret_key: access.key.0.clone(),
                token: access.token.as_ref().map(|token| token.0.clone()),
            },
            region: region.into(),
            bucket_url: format!("{}/{bucket}", endpoint.trim_end_matches('/')),
            errors,
        })
    }

    /// A proxy may put its own page in place of the 404 that says there is no lock. That counts if it comes again once the
    /// `server_answers`. Should it be wrong, the push claims no lock, and the next extends them all.
    pub async fn of_bucket(&self, server_answers: impl Future<Output = bool>) -> Result<Option<ObjectLock>> {
        let ask = || self.exchange(Method::GET, "?object-lock", String::new());
        let mut answer = ask().await?;
        if is_foreign(&answer) && server_answers.await {
            answer = ask().await?;
            if is_foreign(&answer) {
                return Ok(None);
            }
        }
        let (status, body) = self.unless_passing(answer)?;
        ensure!(status != StatusCode::FORBIDDEN, Denied, "these keys may not see the bucket's object lock");
        let count =
            |unit| element(&body, unit).and_then(|count| count.parse::<u16>().ok()).map_or(0, u32::from);
        let period = DAY * (count("Days") + 365 * count("Years"));
        let mode = element(&body, "Mode").filter(|_| status.is_success() && !period.is_zero());
        Ok(mode.map(|mode| ObjectLock { period, is_compliance: mode == "COMPLIANCE" }))
    }

    pub async fn extend(&self, key: &str, lock: ObjectLock, until: Timestamp) -> Result<()> {
        let path = format!("/{}?retention", utf8_percent_encode(key, RESERVED));
        let mode = if lock.is_compliance { "COMPLIANCE" } else { "GOVERNANCE" };
        let Some(mut refusal) = self.set_retention(&path, mode, until).await? else { return Ok(()) };
        // No lock may be shortened.
        let (_, present) = self.send(Method::GET, &path, String::new()).await?;
        let end = element(&present, "RetainUntilDate").and_then(|date| date.parse::<jiff::Timestamp>().ok());
        if end.is_some_and(|end| end.as_millisecond() >= until.0 as i64) {
            return Ok(());
        }
        // A running lock may have to keep the mode that the bucket had when it began.
        let other_mode = if lock.is_compliance { "GOVERNANCE" } else { "COMPLIANCE" };
        if element(&present, "Mode") == Some(other_mode) {
            let Some(again) = self.set_retention(&path, other_mode, until).await? else { return Ok(()) };
            refusal = again;
        }
        Err(error!(Denied, "{refusal}; allow s3:PutObjectRetention and s3:GetObjectRetention"))
    }

    /// Returns the server's refusal, if it refuses.
    async fn set_retention(&self, path: &str, mode: &str, until: Timestamp) -> Result<Option<String>> {
        let body = format!(
            "<Retention xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"><Mode>{mode}</Mode><RetainUntilDate>{}</RetainUntilDate></Retention>",
            cairn_units::rfc3339(until)
        );
        let (status, refusal) = self.send(Method::PUT, path, body).await?;
        // An object that was removed is a delete marker, which allows no such method.
        let is_done = status.is_success()
            || matches!(element(&refusal, "Code"), Some("NoSuchKey" | "NoSuchVersion" | "MethodNotAllowed"));
        Ok((!is_done).then(|| format!("{status} {}", self.errors.without_secrets(&refusal))))
    }

    /// Only what may pass is an error.
    async fn send(&self, method: Method, path: &str, body: String) -> Result<Answer> {
        self.unless_passing(self.exchange(method, path, body).await?)
    }

    fn unless_passing(&self, answer: Answer) -> Result<Answer> {
        let (status, body) = &answer;
        let may_pass = status.is_server_error() && *status != StatusCode::NOT_IMPLEMENTED;
        if may_pass || is_foreign(&answer) || *status == StatusCode::TOO_MANY_REQUESTS {
            return Err(self.outage(&format!("{status} {body}")));
        }
        Ok(answer)
    }

    fn outage(&self, cause: &dyn std::fmt::Display) -> Error {
        error!(Unavailable, "{}", self.errors.without_secrets(&cause.to_string()))
    }

    async fn exchange(&self, method: Method, path: &str, body: String) -> Result<Answer> {
        let mut request = Request::builder().method(method).uri(format!("{}{path}", self.bucket_url));
        if !body.is_empty() {
            request = request.header("content-md5", BASE64_STANDARD.encode(Md5::digest(&body)));
        }
        let mut request = request.body(body.into()).map_err(|cause| self.outage(&cause))?;
        let authorizer = AwsAuthorizer::new(&self.credential, "s3", &self.region);
        authorizer.try_authorize(&mut request, None).map_err(|cause| self.errors.convert(cause))?;
        let (head, body) =
            self.client.execute(request).await.map_err(|cause| self.outage(&cause))?.into_parts();
        let body =
            String::from_utf8_lossy(&body.bytes().await.map_err(|cause| self.outage(&cause))?).into_owned();
        Ok((head.status, body))
    }
}
