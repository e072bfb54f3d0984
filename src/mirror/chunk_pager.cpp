// A page of a chunk is one frame:
//
//   checksum of the stored frame:8 | packed, folded lines

#include "mirror/chunk_pager.h"

#include "format/cdx_fold.h"
#include "format/fixed_record.h"
#include "load/chunk_file.h"

namespace prefixsort {
namespace {

// Replaces each line by what `change(line, out)` appends to an empty string.
template <typename Change>
std::string change_lines(std::string_view lines, Change change) {
  std::string changed;
  changed.reserve(lines.size());
  std::string line;
  for (ByteReader rest(lines); !rest.done(); rest.bytes(1)) {
    line.clear();
    change(rest.bytes(rest.rest().find('\n')), line);
    changed.append(line) += '\n';
  }
  return changed;
}

std::string folded_lines_of(std::string_view frame) {
  return change_lines(unpack_frame(frame),
                      [](std::string_view line, std::string& out) { append_folded(line, 0, out); });
}

}  // namespace

CopyPage ChunkPager::page_at(uint64_t offset) {
  while (next_frame_ < offset) next_frame_ += read_frame(chunk_, next_frame_).size();
  if (next_frame_ > offset) return {next_frame_};
  const std::string frame = read_frame(chunk_, offset);
  next_frame_ += frame.size();
  if (is_trailer(frame)) return {next_frame_};
  std::string page(bytes_of(checksum(frame)));
  pack(folded_lines_of(frame), Codec::kSmall, page, model_);
  return {next_frame_, std::move(page)};
}

std::string restore_frame(std::string_view page, const TextModel* model) {
  ByteReader fields(page);
  const auto sum = take_record<uint64_t>(fields);
  std::string lines;
  unpack(fields.rest(), 2 * kMostFrameBytes, lines, model);
  Unfolder unfolder;
  lines = change_lines(
      lines, [&](std::string_view line, std::string& out) { out = unfolder.next(0, {}, {}, line); });
  std::string frame = pack_frame(lines);
  if (checksum(frame) != sum) fail(Fault::kCorrupt, "a repacked page does not give its frame back");
  return frame;
}

void sample_chunk(const File& chunk, uint64_t bytes, std::string& sample) {
  const size_t end = sample.size() + bytes;
  for (uint64_t offset = 0; offset < chunk.size() && sample.size() < end;) {
    const std::string frame = read_frame(chunk, offset);
    offset += frame.size();
    sample.append(folded_lines_of(frame), 0, end - sample.size());
  }
}

}  // namespace prefixsort
