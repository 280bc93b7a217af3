//! The names of the records of jobs.

/// With a user's id after it, the group that holds the records of that user's jobs. Listings of the
/// whole pool leave it out.
pub const JOBS_PREFIX: &str = ".jobs-";

/// Whether a name is that of such a group, or lies in one. Others with the same start are ordinary.
pub fn is_job_record(name: &str) -> bool {
    user_of_job_record(name).is_some()
}

/// The user for whom such a name is reserved.
pub fn user_of_job_record(name: &str) -> Option<u32> {
    let text = name.strip_prefix(JOBS_PREFIX)?.split('/').next()?;
    text.parse::<u32>().ok().filter(|uid| uid.to_string() == text)
}
