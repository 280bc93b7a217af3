//! How a node's requests reach an S3 server, and what is kept of its refusals.
//!
//! Requests go only to the endpoint: no redirect is followed, and no proxy is taken from the
//! environment. A refusal's body may repeat the request's credentials, so only its code gets past here.

use std::error::Error;
use std::fmt;
use std::sync::OnceLock;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use reqwest::StatusCode;
use serde::Deserialize;

const CONNECT_WITHIN: Duration = Duration::from_secs(5);
const MOST_REFUSAL_BYTES: usize = 16 << 10;
const MOST_CODE_BYTES: usize = 48;

/// An answer that is no success.
#[derive(Debug)]
pub(super) struct Refusal {
    pub status: StatusCode,
    /// S3's name for it, such as `NoSuchKey`. It is empty if the answer has none.
    pub code: String,
}

impl fmt::Display for Refusal {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "the server answers {}", self.status)?;
        if !self.code.is_empty() {
            write!(out, " ({})", self.code)?;
        }
        if self.status.is_redirection() {
            write!(out, ", and nodes follow no redirect; check its `region` and `endpoint`")?;
        }
        Ok(())
    }
}

impl Error for Refusal {}

impl Refusal {
    /// The one that led to an error, if one did.
    pub fn behind(error: &object_store::Error) -> Option<&Self> {
        first_cause(error).downcast_ref()
    }

    async fn of(answer: HttpResponse) -> Self {
        #[derive(Deserialize)]
        struct Body {
            #[serde(rename = "Code")]
            code: String,
        }

        let (status, mut text) = (answer.status(), Vec::new());
        let mut parts = answer.into_body().bytes_stream();
        while text.len() < MOST_REFUSAL_BYTES
            && let Some(Ok(part)) = parts.next().await
        {
            text.extend_from_slice(&part);
        }
        let is_name = |it: &String| {
            it.len() <= MOST_CODE_BYTES && it.bytes().all(|it| it.is_ascii_alphanumeric())
        };
        let code = quick_xml::de::from_reader(&text[..]).ok().map(|it: Body| it.code);
        Self { status, code: code.filter(is_name).unwrap_or_default() }
    }
}

/// The innermost source of an error. The outer ones repeat the endpoint and the retries.
pub(super) fn first_cause(error: &object_store::Error) -> &(dyn Error + 'static) {
    let mut cause: &(dyn Error + 'static) = error;
    while let Some(inner) = cause.source() {
        cause = inner;
    }
    cause
}

/// Its client is made at the first request, since that reads the system's certificates.
#[derive(Debug)]
pub(super) struct Transport {
    is_plain: bool,
    client: OnceLock<reqwest::Client>,
}

impl Transport {
    /// A plain one is for an `http://` endpoint, and needs no certificates.
    pub fn new(is_plain: bool) -> Self {
        Self { is_plain, client: OnceLock::new() }
    }

    fn client(&self) -> reqwest::Result<&reqwest::Client> {
        if let Some(client) = self.client.get() {
            return Ok(client);
        }
        // Over HTTP/2 all calls would share one connection, and its bandwidth.
        let builder = reqwest::Client::builder()
            .redirect(reqwest::redirect::Policy::none())
            .no_proxy()
            .http1_only()
            .connect_timeout(CONNECT_WITHIN);
        let builder = if self.is_plain { builder.tls_certs_only([]) } else { builder };
        let client = builder.build()?;
        Ok(self.client.get_or_init(|| client))
    }
}

impl HttpConnector for Transport {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Self::new(self.is_plain)))
    }
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let client = self.client().map_err(|it| HttpError::new(HttpErrorKind::Unknown, it))?;
        let answer = HttpService::call(client, request).await?;
        if answer.status().is_success() {
            return Ok(answer);
        }
        let refusal = Refusal::of(answer).await;
        let may_pass = refusal.status.is_server_error()
            || [StatusCode::TOO_MANY_REQUESTS, StatusCode::REQUEST_TIMEOUT]
                .contains(&refusal.status);
        // `object_store` tries the first kind again.
        let kind = if may_pass { HttpErrorKind::Request } else { HttpErrorKind::Unknown };
        Err(HttpError::new(kind, refusal))
    }
}
