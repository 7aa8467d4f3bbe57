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
const PASSING_CODES: [&str; 5] =
    ["RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch", "SlowDown"];
/// How a server says that it has no object lock at all. The last has taken the question for a request for an object.
const UNSUPPORTED: [&str; 5] =
    ["NotImplemented", "XNotImplemented", "NotSupported", "MethodNotAllowed", "NoSuchKey"];

type Answer = (StatusCode, String);

/// A 404 without one of S3's codes, such as a gateway gives while it has no way to the server.
fn is_foreign((status, body): &Answer) -> bool {
    *status == StatusCode::NOT_FOUND && element(body, "Code").is_none()
}

/// Whether asking again may get another answer. S3 says 400 both to a wrong request and to one that came late or garbled.
fn may_pass(answer: &Answer) -> bool {
    let (status, body) = answer;
    match status.as_u16() {
        400 => element(body, "Code").is_none_or(|code| PASSING_CODES.contains(&code)),
        408 | 409 | 425 | 429 => true,
        501 => false,
        500.. => true,
        _ => is_foreign(answer),
    }
}

/// What a lasting answer says of the bucket's default retention. Only one that means "none" counts as none.
fn default_retention((status, body): &Answer) -> Result<Option<ObjectLock>> {
    ensure!(*status != StatusCode::FORBIDDEN, Denied, "these keys may not see the bucket's object lock");
    let has = |name: &str| body.contains(&format!("<{name}"));
    if !status.is_success() {
        let code = element(body, "Code").filter(|code| code.chars().all(char::is_alphanumeric));
        // Servers differ in the words around that name.
        let says_none = |code: &str| code.contains("ObjectLockConfiguration") || UNSUPPORTED.contains(&code);
        ensure!(
            *status == StatusCode::NOT_IMPLEMENTED || code.is_some_and(says_none),
            Invalid,
            "the server answers {status} {} when asked whether the bucket has an object lock",
            code.unwrap_or("with no code")
        );
        return Ok(None);
    }
    if !has("DefaultRetention>") {
        // A server that doesn't know the question lists the bucket instead.
        ensure!(
            has("ObjectLockConfiguration") || has("ListBucketResult"),
            Unavailable,
            "the answer about the bucket's object lock isn't S3's, so a gateway may have given it"
        );
        return Ok(None);
    }
    let count = |unit| element(body, unit).map_or(Ok(0), str::parse::<u16>).map(u32::from);
    let (Ok(days), Ok(years)) = (count("Days"), count("Years")) else {
        return Err(error!(Invalid, "the bucket's default retention is no number of days or years"));
    };
    let (period, is_compliance) = (DAY * (days + 365 * years), element(body, "Mode") == Some("COMPLIANCE"));
    Ok((!period.is_zero()).then_some(ObjectLock { period, is_compliance }))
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

    /// A proxy may put its own page in place of the 404 that says there is no lock. If that comes again once the
    /// `server_answers`, it counts as a refusal to say, which matters only for a lock that pushes have kept up.
    pub async fn of_bucket(&self, server_answers: impl Future<Output = bool>) -> Result<Option<ObjectLock>> {
        let ask = || self.exchange(Method::GET, "?object-lock", String::new());
        let mut answer = ask().await?;
        if is_foreign(&answer) && server_answers.await {
            answer = ask().await?;
            ensure!(
                !is_foreign(&answer),
                Denied,
                "a gateway's 404 hides whether the bucket has an object lock"
            );
        }
        default_retention(&self.unless_passing(answer)?)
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
        // S3 confirms this with no body. A gateway's page confirms nothing.
        if status.is_success() && (refusal.to_lowercase().contains("<html") || refusal.contains("<Error>")) {
            return Err(self.outage(&format!("{status}, with a page in place of a confirmation")));
        }
        let is_done =
            status.is_success() || matches!(element(&refusal, "Code"), Some("NoSuchKey" | "NoSuchVersion"));
        Ok((!is_done).then(|| format!("{status} {}", self.errors.without_secrets(&refusal))))
    }

    /// Only what may pass is an error.
    async fn send(&self, method: Method, path: &str, body: String) -> Result<Answer> {
        self.unless_passing(self.exchange(method, path, body).await?)
    }

    fn unless_passing(&self, answer: Answer) -> Result<Answer> {
        let (status, body) = &answer;
        if may_pass(&answer) {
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

#[cfg(test)]
mod tests {
    use cairn_core::ErrorKind;

    use super::*;

    fn refusal(status: u16, code: &str) -> Answer {
        (status.try_into().unwrap(), format!("<Error><Code>{code}</Code></Error>"))
    }

    #[test]
    fn a_late_or_crossed_request_is_sent_again_and_a_refused_one_is_not() {
        let passing =
            [(400, "RequestTimeout"), (408, ""), (409, "OperationAborted"), (429, ""), (503, "SlowDown")];
        assert!(passing.iter().all(|&(status, code)| may_pass(&refusal(status, code))));
        assert!(may_pass(&(StatusCode::BAD_REQUEST, "<html>bad request</html>".into())));
        let lasting =
            [(400, "InvalidRequest"), (403, "AccessDenied"), (404, "NoSuchKey"), (501, "NotImplemented")];
        assert!(!lasting.iter().any(|&(status, code)| may_pass(&refusal(status, code))));
    }

    #[test]
    fn only_an_answer_that_means_no_lock_counts_as_none() {
        let page = |body: &str| (StatusCode::OK, body.to_owned());
        for none in [
            refusal(404, "ObjectLockConfigurationNotFoundError"),
            refusal(404, "NoSuchObjectLockConfiguration"),
            refusal(404, "NoSuchKey"),
            refusal(501, ""),
            page(
                "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>",
            ),
            page("<ListBucketResult></ListBucketResult>"),
        ] {
            assert!(default_retention(&none).is_ok_and(|lock| lock.is_none()), "{none:?}");
        }
        for (other, kind) in [
            (refusal(403, "AccessDenied"), ErrorKind::Denied),
            (refusal(400, "ExpiredToken"), ErrorKind::Invalid),
            (refusal(404, "NoSuchBucket"), ErrorKind::Invalid),
            (refusal(307, "TemporaryRedirect"), ErrorKind::Invalid),
            (page("<DefaultRetention><Days>many</Days></DefaultRetention>"), ErrorKind::Invalid),
            (page("<html>welcome</html>"), ErrorKind::Unavailable),
            (page(""), ErrorKind::Unavailable),
        ] {
            assert!(default_retention(&other).is_err_and(|error| error.is(kind)), "{other:?}");
        }
        let year = page("<DefaultRetention><Mode>COMPLIANCE</Mode><Years>1</Years></DefaultRetention>");
        assert!(
            default_retention(&year).unwrap().is_some_and(|it| it.is_compliance && it.period == DAY * 365)
        );
    }
}
