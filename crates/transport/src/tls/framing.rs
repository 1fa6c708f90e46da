//! The byte format of a connection, without I/O.
//!
//! A connection multiplexes three byte streams, one for each class of packet size, so a packet
//! waits for at most one frame of each other class. Integers are little-endian.
//!
//! ```text
//! frame  = stream index (1 byte), payload length (3 bytes), the next bytes of that stream
//! stream = packet*
//! packet = header length (4 bytes), body length (4 bytes), postcard header, body
//! ```

use crate::packet::{Header, Packet};
use crate::{Lane, MAX_MESSAGE_BYTES};
use bytes::{Buf, Bytes};
use hashfold_model::wire;
use std::collections::VecDeque;
use std::io::IoSlice;

const STREAM_COUNT: usize = 3;
const MAX_FRAME_BYTES: usize = 128 << 10;
const MAX_SMALL_BODY_BYTES: usize = 16 << 10;
const MAX_MEDIUM_BODY_BYTES: usize = 4 << 20;
const MAX_HEADER_BYTES: usize = 64 << 10;
const FRAME_PREFIX_BYTES: usize = 4;
const PACKET_PREFIX_BYTES: usize = 8;

/// A sequence of buffers that is written without joining them.
#[derive(Default)]
pub(crate) struct Segments {
    segments: VecDeque<Bytes>,
    size_bytes: usize,
}

impl Segments {
    fn push_segment(&mut self, segment: Bytes) {
        if !segment.is_empty() {
            self.size_bytes += segment.len();
            self.segments.push_back(segment);
        }
    }

    /// Removes the first segment, or its first `max_bytes`.
    fn pop_segment(&mut self, max_bytes: usize) -> Bytes {
        let first = self.segments.front_mut().expect("the caller checked size_bytes");
        let segment = first.split_to(max_bytes.min(first.len()));
        if first.is_empty() {
            self.segments.pop_front();
        }
        self.size_bytes -= segment.len();
        segment
    }

    pub fn is_empty(&self) -> bool {
        self.size_bytes == 0
    }

    pub fn get_slices(&self) -> Vec<IoSlice<'_>> {
        self.segments.iter().map(|segment| IoSlice::new(segment)).collect()
    }

    pub fn advance(&mut self, mut byte_count: usize) {
        while byte_count > 0 {
            byte_count -= self.pop_segment(byte_count).len();
        }
    }
}

#[derive(Default)]
pub(crate) struct Encoder {
    streams: [Segments; STREAM_COUNT],
}

impl Encoder {
    pub fn get_queued_bytes(&self) -> usize {
        self.streams.iter().map(|stream| stream.size_bytes).sum()
    }

    pub fn push_packet(&mut self, lane: Lane, Packet { header, body }: Packet) {
        let stream_index = match body.len() {
            // Urgent messages keep their order, and only pings overtake them.
            _ if lane == Lane::Urgent => usize::from(matches!(header, Header::Direct(_))),
            0..=MAX_SMALL_BODY_BYTES => 0,
            size_bytes => 1 + usize::from(size_bytes > MAX_MEDIUM_BODY_BYTES),
        };
        let mut prefix = wire::encode(&([0u8; PACKET_PREFIX_BYTES], header));
        let header_length = (prefix.len() - PACKET_PREFIX_BYTES) as u32;
        prefix[..4].copy_from_slice(&header_length.to_le_bytes());
        prefix[4..8].copy_from_slice(&(body.len() as u32).to_le_bytes());
        self.streams[stream_index].push_segment(prefix.into());
        self.streams[stream_index].push_segment(body);
    }

    /// Moves one frame of each non-empty stream to `output`.
    pub fn take_frames(&mut self, output: &mut Segments) {
        for (stream_index, stream) in self.streams.iter_mut().enumerate() {
            let mut remaining_bytes = stream.size_bytes.min(MAX_FRAME_BYTES);
            if remaining_bytes > 0 {
                let prefix = (remaining_bytes as u32) << 8 | stream_index as u32;
                output.push_segment(Bytes::copy_from_slice(&prefix.to_le_bytes()));
            }
            while remaining_bytes > 0 {
                let segment = stream.pop_segment(remaining_bytes);
                remaining_bytes -= segment.len();
                output.push_segment(segment);
            }
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum FrameError {
    #[error("frame has stream index {0}, expected less than {STREAM_COUNT}")]
    UnknownStream(usize),
    #[error("{part} is {size_bytes} bytes, limit is {limit_bytes}")]
    TooLarge { part: &'static str, size_bytes: usize, limit_bytes: usize },
    #[error("packet header: {0}")]
    Header(#[from] wire::DecodeError),
}

fn check_size(part: &'static str, size: u32, limit_bytes: usize) -> Result<usize, FrameError> {
    let size_bytes = size as usize;
    if size_bytes > limit_bytes {
        return Err(FrameError::TooLarge { part, size_bytes, limit_bytes });
    }
    Ok(size_bytes)
}

/// Moves bytes from `input` until `buffer` holds `length`. Returns whether it does.
fn fill_buffer(buffer: &mut Vec<u8>, length: usize, input: &mut &[u8]) -> bool {
    let byte_count = length.saturating_sub(buffer.len()).min(input.len());
    buffer.extend_from_slice(&input[..byte_count]);
    input.advance(byte_count);
    buffer.len() >= length
}

#[derive(Default)]
pub(crate) struct Decoder {
    prefix: Vec<u8>,
    stream_index: usize,
    remaining_frame_bytes: usize,
    streams: [StreamDecoder; STREAM_COUNT],
}

impl Decoder {
    /// Consumes `input` and appends the packets that it completes. An error is final.
    pub fn decode(
        &mut self,
        mut input: &[u8],
        packets: &mut Vec<Packet>,
    ) -> Result<(), FrameError> {
        while !input.is_empty() {
            if self.remaining_frame_bytes > 0 {
                let (payload, rest) = input.split_at(self.remaining_frame_bytes.min(input.len()));
                self.streams[self.stream_index].decode(payload, packets)?;
                self.remaining_frame_bytes -= payload.len();
                input = rest;
            } else if fill_buffer(&mut self.prefix, FRAME_PREFIX_BYTES, &mut input) {
                let prefix = self.prefix.as_slice().get_u32_le();
                self.prefix.clear();
                self.stream_index = (prefix & 0xff) as usize;
                if self.stream_index >= STREAM_COUNT {
                    return Err(FrameError::UnknownStream(self.stream_index));
                }
                self.remaining_frame_bytes = check_size("frame", prefix >> 8, MAX_FRAME_BYTES)?;
            }
        }
        Ok(())
    }
}

#[derive(Default)]
struct StreamDecoder {
    /// The lengths and the header of the current packet.
    head: Vec<u8>,
    body: Vec<u8>,
}

impl StreamDecoder {
    fn decode(&mut self, mut input: &[u8], packets: &mut Vec<Packet>) -> Result<(), FrameError> {
        while fill_buffer(&mut self.head, PACKET_PREFIX_BYTES, &mut input) {
            let mut lengths = self.head.as_slice();
            let header_bytes = check_size("header", lengths.get_u32_le(), MAX_HEADER_BYTES)?;
            let body_bytes = check_size("body", lengths.get_u32_le(), MAX_MESSAGE_BYTES)?;
            if !fill_buffer(&mut self.head, PACKET_PREFIX_BYTES + header_bytes, &mut input) {
                break;
            }
            self.body.reserve_exact(body_bytes - self.body.len());
            if !fill_buffer(&mut self.body, body_bytes, &mut input) {
                break;
            }
            let header = wire::decode(&self.head[PACKET_PREFIX_BYTES..])?;
            self.head.clear();
            packets.push(Packet { header, body: std::mem::take(&mut self.body).into() });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packet::Message;
    use proptest::collection::vec;
    use proptest::prelude::*;

    fn create_packet(method: u16, body_bytes: usize) -> Packet {
        let header = Header::Direct(Message::Request { method, call_id: Some(1) });
        Packet { header, body: (0..body_bytes).map(|offset| offset as u8 ^ method as u8).collect() }
    }

    fn encode_packets(lane: Lane, packets: &[Packet]) -> Vec<u8> {
        let (mut encoder, mut output) = (Encoder::default(), Segments::default());
        packets.iter().for_each(|packet| encoder.push_packet(lane, packet.clone()));
        while encoder.get_queued_bytes() > 0 {
            encoder.take_frames(&mut output);
        }
        Vec::from(output.segments).concat()
    }

    fn decode_packets(bytes: &[u8], read_bytes: usize) -> Result<Vec<Packet>, FrameError> {
        let (mut decoder, mut packets) = (Decoder::default(), Vec::new());
        bytes.chunks(read_bytes).try_for_each(|chunk| decoder.decode(chunk, &mut packets))?;
        Ok(packets)
    }

    #[test]
    fn encoding_matches_golden_bytes() {
        let expected = [0, 15, 0, 0, 5, 0, 0, 0, 2, 0, 0, 0, 0, 0, 7, 1, 1, 7, 6];
        assert_eq!(encode_packets(Lane::Small, &[create_packet(7, 2)]), expected);
    }

    #[test]
    fn smaller_packets_overtake_larger_ones() {
        let mut packets = [5 << 20, 1 << 20, 100].map(|size| create_packet(1, size));
        let decoded = decode_packets(&encode_packets(Lane::Bulk, &packets), 4096).unwrap();
        packets.reverse();
        assert!(decoded == packets);
    }

    #[test]
    fn oversized_body_is_refused_before_it_arrives() {
        let error = decode_packets(&[0, 8, 0, 0, 1, 0, 0, 0, 255, 255, 255, 255], 1).unwrap_err();
        assert_eq!(error.to_string(), "body is 4294967295 bytes, limit is 1073741824");
    }

    proptest! {
        #[test]
        fn urgent_packets_arrive_intact_and_in_order(
            sizes in vec(prop_oneof![0..20usize, 0..300_000usize], 0..8),
            read_bytes in prop_oneof![3..20usize, 1..200_000usize],
        ) {
            let packets: Vec<_> = (0..).zip(sizes).map(|(n, size)| create_packet(n, size)).collect();
            let decoded = decode_packets(&encode_packets(Lane::Urgent, &packets), read_bytes);
            prop_assert!(decoded.unwrap() == packets);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5_000))]
        #[test]
        fn corrupt_input_decodes_the_same_for_any_read_size(
            sizes in vec(0..20usize, 1..5),
            mutations in vec(any::<(prop::sample::Index, u8)>(), 1..6),
            read_bytes in 1..20usize,
        ) {
            let packets: Vec<_> = sizes.iter().map(|size| create_packet(3, *size)).collect();
            let mut bytes = encode_packets(Lane::Small, &packets);
            for (offset, value) in mutations {
                *offset.get_mut(&mut bytes) = value;
            }
            let decode = |size| decode_packets(&bytes, size).map_err(|error| error.to_string());
            prop_assert_eq!(decode(read_bytes), decode(bytes.len()));
        }
    }
}
