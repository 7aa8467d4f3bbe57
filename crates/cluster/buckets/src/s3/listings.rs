//! Lets only S3's own listings through. The library reads any page of markup as a listing with no objects.

use futures::future::BoxFuture;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
        ReqwestConnector,
    },
};

#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checked(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Checked(HttpClient);

impl HttpService for Checked {
    fn call<'s: 'f, 'f>(&'s self, request: HttpRequest) -> BoxFuture<'f, Result<HttpResponse, HttpError>> {
        Box::pin(async move {
            let is_listing =
                request.uri().query().is_some_and(|it| it.split('&').any(|it| it == "list-type=2"));
            let response = self.0.execute(request).await?;
            if !is_listing || !response.status().is_success() {
                return Ok(response);
            }
            let (head, body) = response.into_parts();
            let body = body.bytes().await.map_err(|cause| HttpError::new(HttpErrorKind::Decode, cause))?;
            if !is_whole_listing(&String::from_utf8_lossy(&body)) {
                let cause =
                    "the answer to a listing is no whole ListBucketResult, so a gateway may have given it";
                return Err(HttpError::new_boxed(HttpErrorKind::Decode, cause.into()));
            }
            Ok(HttpResponse::from_parts(head, body.into()))
        })
    }
}

/// Whether the last tag closes a `ListBucketResult`, which may have a prefix for its namespace, or be empty.
fn is_whole_listing(body: &str) -> bool {
    let Some((_, last)) = body.trim_end().rsplit_once('<') else { return false };
    let tag = last.strip_prefix('/').map_or(last.strip_suffix("/>"), |closing| closing.strip_suffix('>'));
    let name = tag.and_then(|tag| tag.split_whitespace().next()?.rsplit(':').next());
    name == Some("ListBucketResult")
}

#[test]
fn only_a_whole_listing_passes() {
    for whole in [
        "<?xml version=\"1.0\"?>\n<ListBucketResult><Name>b</Name></ListBucketResult>\n",
        "<ListBucketResult xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"/>",
        "<s3:ListBucketResult></s3:ListBucketResult >",
    ] {
        assert!(is_whole_listing(whole), "{whole}");
    }
    for other in
        ["", "OK", "<html>ListBucketResult</html>", "<ListBucketResult>", "<ListBucketResult><Key>a</Key>"]
    {
        assert!(!is_whole_listing(other), "{other}");
    }
}
