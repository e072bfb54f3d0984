#include "protocol/send_file.h"

#include "protocol/calls.h"
#include "protocol/ids.h"

namespace prefixsort {

void send_file(Network& network, const File& file, NodeId target, const pb::FileName& name, Charge charge,
               const std::function<void()>& check, const pb::Parcel* parcel) {
  constexpr uint64_t kPageBytes = 40 << 10;
  constexpr size_t kPagesInFlight = 4;
  const uint64_t upload = random_id();
  const uint64_t size = file.size();
  Calls calls(network, check);
  pb::Request request;
  request.mutable_write_file()->set_upload(upload);
  try {
    for (uint64_t offset = 0; offset < size; offset += kPageBytes) {
      if (calls.in_flight() == kPagesInFlight) calls.next_success();
      request.mutable_write_file()->set_offset(offset);
      request.mutable_write_file()->set_data(file.read_at(offset, std::min(kPageBytes, size - offset)));
      calls.start(0, target, request, {charge});
    }
    while (calls.in_flight() > 0) calls.next_success();
  } catch (const Error&) {
    // An empty page frees the target's space at once. If it is lost, the file goes when it is stale.
    request.mutable_write_file()->clear_data();
    calls.start(0, target, request, {charge});
    throw;
  }

  pb::SealFile& seal = *request.mutable_seal_file();
  seal.set_upload(upload);
  *seal.mutable_name() = name;
  seal.set_bytes(size);
  if (parcel != nullptr) *seal.mutable_parcel() = *parcel;
  calls.start(0, target, request, {charge});
  calls.next_success();
}

}  // namespace prefixsort
