// piece = size of the head:1 | head: a BackupPiece | the key file without its model
#include "backup/chain.h"

#include "format/record_file.h"
#include "protocol/ids.h"
#include "protocol/rpc.h"

namespace prefixsort {
namespace {

// Stretches of other media and of memory, end to end.
class Spliced final : public Medium {
 public:
  explicit Spliced(Path path) : path_(std::move(path)) {}

  // `owner` keeps the bytes.
  void add(std::string_view bytes, const std::shared_ptr<const void>& owner = nullptr) {
    stretches_.emplace_back(
        bytes.size(), [bytes, owner](uint64_t at, char* out, size_t size) { bytes.copy(out, size, at); });
  }
  void add(const auto& medium, uint64_t begin, uint64_t end) {
    stretches_.emplace_back(
        end - begin, [=](uint64_t at, char* out, size_t size) { medium->read_at(begin + at, out, size); });
  }

  const Path& path() const override { return path_; }
  uint64_t size() const override {
    uint64_t all = 0;
    for (const auto& [bytes, read] : stretches_) all += bytes;
    return all;
  }
  void read_at(uint64_t offset, char* out, size_t size) const override {
    for (const auto& [bytes, read] : stretches_) {
      const uint64_t skipped = std::min(offset, bytes);
      const size_t taken = std::min<uint64_t>(size, bytes - skipped);
      if (taken > 0) read(skipped, out, taken);
      offset -= skipped;
      out += taken;
      size -= taken;
    }
    if (size > 0) fail(Fault::kCorrupt, "{} is cut short", path_.string());
  }
  void append(std::string_view /*bytes*/) override { invariant(false, "a spliced file is only read"); }

 private:
  Path path_;
  std::vector<std::pair<uint64_t, std::function<void(uint64_t, char*, size_t)>>> stretches_;
};

constexpr size_t kMostHeadBytes = 256;  // with its size

size_t head_bytes(std::string_view piece) { return 1 + static_cast<uint8_t>(piece.at(0)); }
pb::BackupPiece head_of(std::string_view piece) {
  return parse<pb::BackupPiece>(piece.substr(1, head_bytes(piece) - 1));
}

}  // namespace

pb::BackupReply check_chain(const BackupPlace& place, const pb::BackupStep::Check& step) {
  pb::BackupReply reply;
  try {
    for (pb::BackupFile piece = step.top(); piece.chain() != 0 && piece.number() >= step.least_number();) {
      std::string start;
      place.read(piece, [&](std::string_view chunk) {
        if (start.empty()) start = chunk.substr(0, kMostHeadBytes);
      });
      piece = head_of(start).parent();
    }
  } catch (const Error& error) {
    reply.set_warning(as_damage(error).what());
  }
  return reply;
}

uint64_t hash_of_segment(const pb::FileName& name, uint64_t digest, uint64_t hash) {
  return checksum(fmt::format("{} {} {}", name.job(), name.id(), digest), hash);
}

uint64_t hash_of_segments(const pb::TableView& table) {
  uint64_t hash = 0;
  for (const pb::RangeView& range : table.ranges())
    hash = hash_of_segment(range.segment(), range.totals().digest(), hash);
  return hash;
}

std::shared_ptr<const KeyModel> model_of(const BackupPlace& place, const pb::BackupSpan& span) {
  if (!span.has_model()) return KeyModel::none();
  const auto known = KeyModel::find(span.model_id());
  return known ? known : KeyModel::cached(place.read(span.model()));
}

const KeyFile* Chain::fetch(const IsHeld& is_held) {
  pb::BackupPiece head;
  *head.mutable_parent() = span_.top();
  head.set_parent_segments(span_.segments());
  const auto file = std::make_shared<File>(File::temporary(place_.scratch()));
  for (uint64_t bytes = 0; !is_held(head.parent(), head.parent_segments());) {
    const uint64_t begin = bytes;
    place_.read(head.parent(), [&](std::string_view chunk) {
      file->write_at(std::exchange(bytes, bytes + chunk.size()), chunk);
    });
    auto whole = std::make_unique<Spliced>(place_.path() + BackupPlace::name_of(head.parent()));
    const std::string front = file->read_at(begin, std::min<uint64_t>(kMostHeadBytes, bytes - begin));
    const uint64_t start = begin + head_bytes(front);
    head = head_of(front);
    const auto model = model_of(place_, span_);
    whole->add(file, start, start + head.model_offset());
    whole->add(model->stored(), model);
    whole->add(file, start + head.model_offset(), bytes);
    const KeyFile& piece = pieces_.emplace_back(std::move(whole));
    if (!head.has_parent()) return &piece;
    changes_.emplace_back(piece);
    changed_bytes_ += piece.index().head().text_bytes;
  }
  return nullptr;
}

bool Chain::Changes::next() {
  if (!keys.next()) return false;
  current = keys.entry();
  current.count = current.count % 2 == 1 ? (current.count + 1) / 2 : -(current.count / 2);
  return true;
}

std::vector<Chain::Changes*> Chain::changes() {
  std::vector<Changes*> all;
  all.reserve(changes_.size());
  for (Changes& one : changes_) all.push_back(&one);
  return all;
}

void add_piece(const BackupPlace& place, uint64_t number, const KeyFile& keys, pb::BackupSpan& span) {
  constexpr uint64_t kCursorBytes = 128 << 10;
  const KeyModel& model = *keys.key_model();
  pb::BackupPiece head;
  if (span.has_top()) {
    *head.mutable_parent() = span.top();
    head.set_parent_segments(span.segments());
    *span.add_earlier_tries() = span.top();
    if (span.top().number() != number) span.clear_earlier_tries();
  } else if (!model.empty()) {
    span.set_model_id(model.id());
    *span.mutable_model() = BackupPlace::describe(0, number, BackupPlace::give_text(model.stored()));
    if (!place.has(span.model())) place.write(span.model(), BackupPlace::give_text(model.stored()));
  }
  const Medium& stored = keys.index().file().medium();
  const RecordFile::Slot left_out = keys.index().file().model_slot();
  invariant(model.id() == span.model_id() && left_out.bytes == model.stored().size(),
            "a chain has one model");
  head.set_model_offset(left_out.offset);
  const std::string start = static_cast<char>(head.ByteSizeLong()) + head.SerializeAsString();
  Spliced piece(stored.path());
  piece.add(start);
  piece.add(&stored, 0, left_out.offset);
  piece.add(&stored, left_out.offset + left_out.bytes, stored.size());
  const auto give = [&](const BackupPlace::Take& take) {
    std::string chunk;
    for (uint64_t at = 0; at < piece.size(); at += chunk.size()) {
      chunk.resize(std::min<uint64_t>(BackupPlace::kChunkBytes, piece.size() - at));
      piece.read_at(at, chunk.data(), chunk.size());
      take(chunk);
    }
  };
  *span.mutable_top() =
      BackupPlace::describe(span.has_top() ? span.top().chain() : random_id() | 1, number, give);
  keys.check();  // between the two readings, so that they cannot agree on damage
  place.write(span.top(), give);
  span.set_stamps(span.stamps() + place.look_up(BackupPlace::name_of(span.top())).stamp);
  span.set_stored_bytes(span.stored_bytes() + piece.size());
  span.set_cursor_bytes(span.cursor_bytes() + kCursorBytes + (3 * keys.index().head().longest_key_bytes));
}

}  // namespace prefixsort
