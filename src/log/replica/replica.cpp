#include "log/replica/replica.h"

#include <set>

#include "log/line_batch.h"
#include "log/log_host.h"
#include "log/span_index.h"

namespace prefixsort {
namespace {

std::string lines_in(FrameScanner frames, const LogSpans& spans) {
  SpanIndex wanted;
  wanted.add(0, spans);
  std::string batch;
  while (frames.next()) {
    if (!wanted.has_table(ByteReader(frames.body()).varint())) continue;
    const PostContent post = decode_post(frames.body());
    std::vector<BatchLine> lines;
    for_each_line(post, [&](std::string_view line, bool is_tombstone) {
      if (!wanted.find(post.table, line).empty()) lines.push_back({line, is_tombstone});
    });
    if (!lines.empty()) batch += make_batch_part(frames.position(), post.table, lines);
  }
  return batch;
}

}  // namespace

wal::Reply LogReplica::serve(const wal::Request& request) try {
  if (request.has_read()) return read(request.read());
  if (!request.has_write() && !request.has_sweep()) fail(Fault::kUsage, "this is no request to a replica");
  const std::scoped_lock lock(mutex_);
  if (request.epoch() < epoch_) fail(Fault::kStale, "a later leader writes the log");
  epoch_ = request.epoch();
  request.has_write() ? write(request.write()) : sweep(request.sweep());
  return {};
} catch (const std::exception& error) {
  return failed_reply(error);
}

void LogReplica::write(const wal::Write& request) {
  const wal::File& file = request.file();
  // It is put back after a success, since a failed sync may have lost earlier bytes too.
  const auto known = synced_.extract(id_of(file));
  const LogPosition synced = known ? known.mapped() : file.start();
  if (request.from() < file.start() || request.from() > synced)
    fail(Fault::kMissing, "this process has not written log file {}-{} up to {}", file.epoch(), file.serial(),
         request.from());
  if (request.from() == file.start()) {
    disk_.write(id_of(file), 0, std::string(kLogFileMagic) + request.frames());
  } else {
    disk_.write(id_of(file), offset_in(file, request.from()), request.frames());
  }
  synced_[id_of(file)] = std::max(synced, request.from() + request.frames().size());
}

void LogReplica::sweep(const wal::Sweep& request) {
  std::set<LogFileId> kept;
  for (const wal::File& file : request.kept()) kept.insert(id_of(file));
  const auto is_swept = [&](LogFileId file) {
    return file < id_of(request.horizon()) && !kept.contains(file);
  };
  std::erase_if(synced_, [&](const auto& file) { return is_swept(file.first); });
  for (const LogFileId file : disk_.list())
    if (is_swept(file)) disk_.remove(file);
}

wal::Reply LogReplica::read(const wal::Read& request) const {
  const wal::File& file = request.file();
  LogPosition from = request.from();
  if (from < file.start() || from >= file.end()) fail(Fault::kUsage, "a read lies outside its log file");
  wal::Reply reply;
  if (request.form() == wal::Read::CHECK) {
    disk_.settle(id_of(file));
    if (disk_.read(id_of(file), 0, kLogFileMagic.size()) != kLogFileMagic)
      fail(Fault::kCorrupt, "log file {}-{} is damaged", file.epoch(), file.serial());
    while (from < file.end()) from += read_frames(file, from).size();
    return reply;
  }
  std::string frames = read_frames(file, from);
  reply.set_through(from + frames.size());
  reply.set_piece(request.form() == wal::Read::FRAMES
                      ? std::move(frames)
                      : lines_in({frames, file.epoch(), from}, request.spans()));
  return reply;
}

// One proved frame or more. Those before any damage are given, so two damaged copies can make a whole one.
std::string LogReplica::read_frames(const wal::File& file, LogPosition from) const {
  for (const size_t size : {piece_bytes_, FrameScanner::kMaxBytes}) {
    std::string bytes = disk_.read(id_of(file), offset_in(file, from), std::min(size, file.end() - from));
    FrameScanner frames(bytes, file.epoch(), from);
    if (!frames.next()) continue;
    try {
      while (frames.position() - from < piece_bytes_ && frames.next()) {
      }
    } catch (const Error&) {
      // The next read begins there, and fails.
    }
    bytes.resize(frames.position() - from);
    return bytes;
  }
  fail(Fault::kCorrupt, "log file {}-{} is cut short at {}", file.epoch(), file.serial(), from);
}

}  // namespace prefixsort
