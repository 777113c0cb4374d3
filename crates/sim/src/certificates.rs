//! Jobs on optional certificates. No simulated node codes them, so every shard is forged.

use cistern_protocol::{
    CertificateJob, CertificateOutcome, CertificateResponse, IntervalReport, JobError, Request,
};
use cistern_scenario::liar::CertificateForgery;

use crate::chain::Chain;
use crate::payload::{CONTENT_BYTES, Payload};
use crate::raw_certificates::RawCertificates;

/// What an honest node answers.
pub const EMPTY_RESPONSE: Payload = Payload { byte_count: CONTENT_BYTES as u64, content: 0 };
const RAW_CLAIM_CONTENT: u128 = 1;
const FIRST_SHARD_CONTENT: u128 = 2;

/// Returns the content of a forged response.
pub fn encode_forgery(forgery: CertificateForgery) -> u128 {
    forgery.shard_index.map_or(RAW_CLAIM_CONTENT, |index| FIRST_SHARD_CONTENT + u128::from(index))
}

pub fn execute_certificate_job(
    chain: &Chain,
    held: &mut RawCertificates,
    job: CertificateJob,
) -> CertificateOutcome {
    match job {
        CertificateJob::Verify { source, request, payload } => {
            let payload = Payload::from_buffer(&payload);
            let result = held
                .apply_response(chain, &request, payload)
                .map_or_else(|| verify_response(&request, payload.content), Ok);
            CertificateOutcome::Verified { source, request, result }
        }
        CertificateJob::Describe(interval) => {
            CertificateOutcome::Described { interval, description: Default::default() }
        }
        CertificateJob::Recover { interval, shard_sets } => {
            let liars = shard_sets.into_iter().flat_map(|shard_set| shard_set.sources).collect();
            CertificateOutcome::Recovered {
                interval,
                valid_roots: Vec::new(),
                liars,
                result: Ok(Default::default()),
            }
        }
        CertificateJob::FindHandovers(heights) => {
            CertificateOutcome::Handovers { checked_heights: heights, heights: Default::default() }
        }
        CertificateJob::RecordInherited { .. } => unreachable!("simulated chains have a schedule"),
        CertificateJob::Cache { .. } | CertificateJob::Evict(_) => unreachable!("no bundle is valid"),
    }
}

fn verify_response(request: &Request, content: u128) -> Result<CertificateResponse, JobError> {
    let shard_index = content.checked_sub(FIRST_SHARD_CONTENT).map(u16::try_from).transpose();
    let shard_index =
        shard_index.map_err(|_| JobError::Lie("sent a malformed certificate response".into()))?;
    let forgery = (content != EMPTY_RESPONSE.content).then_some(CertificateForgery { shard_index });
    Ok(match request.clone() {
        Request::CertificateIndex { intervals } => {
            CertificateResponse::Index(intervals.map_while(|_| Some(forgery?.get_claim())).collect())
        }
        Request::CertificateShards { intervals, .. } => {
            let shards =
                forgery.and_then(CertificateForgery::create_shard).map(|shard| (shard.compute_root(), shard));
            let report = IntervalReport { shards: shards.into_iter().collect(), ..IntervalReport::default() };
            CertificateResponse::Shards(intervals.map(|_| report.clone()).collect())
        }
        _ => CertificateResponse::Stored { has_changed: false },
    })
}
