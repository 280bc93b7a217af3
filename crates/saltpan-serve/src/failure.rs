//! The answers that carry no data.
//!
//! Zarr clients read 404 as fill values, and some do so with 403 and 410. So no failure has those.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use hyper::ext::ReasonPhrase;
use saltpan_client::{Error, ErrorKind};

pub(crate) enum Failure {
    BadToken,
    UnknownKey,
    /// A key under `latest`.
    NoVersion,
    Expired,
    Busy,
    Pool(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Pool(error)
    }
}

impl Failure {
    /// Clients repeat a request for many minutes after 500, 502, 503 or 504, so what lasts has another code.
    /// Python's error shows only the code and the phrase.
    fn describe(&self) -> (u16, &'static str, &str) {
        match self {
            Self::BadToken => (401, "Bad token", "use the URL that `saltpan serve` printed"),
            Self::UnknownKey => {
                (400, "No such key", "a URL is /TOKEN/VERSION/KEY, or /TOKEN/latest")
            }
            Self::NoVersion => {
                (400, "Not a store", "/TOKEN/latest only tells a URL; fetch it, and open that URL")
            }
            Self::Expired => {
                (591, "Version expired", "/TOKEN/latest tells the newest version's URL")
            }
            Self::Busy => (503, "Busy", "the server or its node is overloaded; try again"),
            Self::Pool(Error { kind, message, .. }) => match kind {
                ErrorKind::RangeLost(_) => (590, "Bytes lost", message),
                ErrorKind::NotFound | ErrorKind::BadValue => (591, "Version expired", message),
                ErrorKind::PermissionDenied => (592, "No longer permitted", message),
                _ => (503, "Pool unavailable", message),
            },
        }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let (code, phrase, advice) = self.describe();
        let status = StatusCode::from_u16(code).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let mut response = (status, format!("{phrase}: {advice}\n")).into_response();
        response.extensions_mut().insert(ReasonPhrase::from_static(phrase.as_bytes()));
        if matches!(self, Self::BadToken) {
            let scheme = header::HeaderValue::from_static("Saltpan");
            response.headers_mut().insert(header::WWW_AUTHENTICATE, scheme);
        }
        response
    }
}
