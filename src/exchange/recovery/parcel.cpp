// A parcel is a key file without blocks.
//
//   metadata   the file's, the digest of its keys as a varint, and a delta's records of parts
//   order   the recovery file's, or none
//   parts   packets (packets.h), in which a key is its LCP, the rest of it, and its count if flagged
#include "exchange/recovery/parcel.h"

#include "exchange/key_buffer.h"
#include "exchange/packets.h"
#include "format/cdx_fold.h"
#include "protocol/rpc.h"

namespace prefixsort {
namespace {

constexpr size_t kPacketBytes = 256 << 10;

void copy_order(const KeyFile& from, KeyFileWriter& to) {
  for (uint64_t record = 0; record < from.records(Section::kOrder); ++record) {
    to.add_record(Section::kOrder, from.record(Section::kOrder, record));
  }
}

std::string digest_record(const Totals& totals) {
  std::string record;
  append_varint(record, totals.digest);
  return record;
}

}  // namespace

void pack_parcel(const KeyFile& recovery, bool with_order, ParcelPacking packing, File out) {
  Scratch scratch(packing.budget);
  SpillBuffer packets(scratch);
  PacketWriter keys(packets, kPacketBytes, Codec::kSmall, packing.model);
  Totals totals;
  for (KeyFileCursor cursor(recovery); cursor.next();) {
    const Entry& entry = cursor.entry();
    totals.add(entry.key, entry.count);
    keys.add_number(entry.lcp);
    keys.add_piece(entry.key, entry.lcp, packing.fold_cdx);
    if (entry.count > 1) keys.add_number(entry.count);
    keys.end_record(entry.count > 1);
  }
  keys.finish();

  KeyFileWriter parcel(std::move(out), {});
  for (SpillBuffer::Reader packet(packets); packet.more();)
    parcel.add_record(Section::kParts, packet.fields().sized());
  if (with_order) copy_order(recovery, parcel);
  parcel.add_record(Section::kMetadata, recovery.record(Section::kMetadata, 0));
  parcel.add_record(Section::kMetadata, digest_record(totals));
  for (uint64_t record = 0; record < recovery.records(Section::kParts); ++record)
    parcel.add_record(Section::kMetadata, recovery.record(Section::kParts, record));
  parcel.finish();
}

void unpack_parcel(const KeyFile& parcel, const KeyFile& order, ParcelPacking packing, File out) {
  if (parcel.records(Section::kMetadata) < 2)
    fail(Fault::kCorrupt, "a recovery file arrived without its metadata");
  Scratch scratch(packing.budget);
  SpillBuffer packets(scratch);
  for (uint64_t record = 0; record < parcel.records(Section::kParts); ++record) {
    packets.add_text(parcel.record(Section::kParts, record));
  }
  packets.seal();

  const bool is_delta = parse<pb::FileInfo>(parcel.record(Section::kMetadata, 0)).segment().has_parent();
  KeyFileWriter recovery(std::move(out), is_delta ? kDeltaOptions : KeyFileOptions{.codec = Codec::kLight});
  Totals totals;
  KeyBuffer key;
  Unfolder unfolder;
  for (PacketReader keys(packets, packing.model); keys.next();) {
    const uint64_t lcp = keys.number();
    key.advance(lcp, packing.fold_cdx ? unfolder.next(lcp, {}, {}, keys.text()) : keys.text());
    const uint64_t count = keys.flag() ? keys.number() : 1;
    totals.add(key.view(), count);
    recovery.add({key.view(), static_cast<uint32_t>(lcp), count});
  }
  if (parcel.record(Section::kMetadata, 1) != digest_record(totals)) {
    fail(Fault::kCorrupt, "a recovery file's keys changed on the way");
  }
  copy_order(order, recovery);
  for (uint64_t record = 2; record < parcel.records(Section::kMetadata); ++record)
    recovery.add_record(Section::kParts, parcel.record(Section::kMetadata, record));
  recovery.add_record(Section::kMetadata, parcel.record(Section::kMetadata, 0));
  recovery.finish();
}

}  // namespace prefixsort
