#include "delta/bundle.h"

#include "exchange/recovery/parcel.h"
#include "format/record_file.h"

namespace prefixsort {

using namespace key_file_layout;

namespace {

void require_within(const Medium& medium, uint64_t offset, size_t size) {
  if (offset > medium.size() || size > medium.size() - offset)
    fail(Fault::kCorrupt, "{} is cut short", medium.path().string());
}

// Some stretches of a medium, end to end.
class PartMedium : public Medium {
 public:
  PartMedium(std::shared_ptr<const Medium> whole, std::array<Extent, 3> extents)
      : whole_(std::move(whole)), extents_(extents) {
    for (const Extent& extent : extents) size_ += extent.end - extent.begin;
  }

  const Path& path() const override { return whole_->path(); }
  uint64_t size() const override { return size_; }
  void read_at(uint64_t offset, char* out, size_t size) const override {
    require_within(*this, offset, size);
    for (const auto [begin, end] : extents_) {
      const uint64_t skipped = std::min(offset, end - begin);
      const size_t taken = std::min(size, end - begin - skipped);
      if (taken > 0) whole_->read_at(begin + skipped, out, taken);
      offset -= skipped;
      out += taken;
      size -= taken;
    }
  }
  void append(std::string_view /*bytes*/) override { invariant(false, "a part is only read"); }

 private:
  std::shared_ptr<const Medium> whole_;
  std::array<Extent, 3> extents_;
  uint64_t size_ = 0;
};

// A key file ends with all that opening it takes, which would be a dozen small reads.
class TailedMedium : public Medium {
 public:
  explicit TailedMedium(std::unique_ptr<Medium> whole) : whole_(std::move(whole)), size_(whole_->size()) {
    tail_.resize(std::min(size_, kHeldTailBytes));
    whole_->read_at(size_ - tail_.size(), tail_.data(), tail_.size());
  }

  const Path& path() const override { return whole_->path(); }
  const File* file() const override { return whole_->file(); }
  uint64_t size() const override { return size_; }
  void read_at(uint64_t offset, char* out, size_t size) const override {
    if (offset < size_ - tail_.size()) return whole_->read_at(offset, out, size);
    require_within(*this, offset, size);
    tail_.copy(out, size, offset - (size_ - tail_.size()));
  }
  void append(std::string_view /*bytes*/) override { invariant(false, "a stored file is only read"); }
  std::unique_ptr<Medium> release() { return std::move(whole_); }

 private:
  std::unique_ptr<Medium> whole_;
  uint64_t size_;
  std::string tail_;
};

class StringMedium : public Medium {
 public:
  explicit StringMedium(std::string& bytes) : bytes_(bytes) {}

  const Path& path() const override { return path_; }
  uint64_t size() const override { return bytes_.size(); }
  void read_at(uint64_t offset, char* out, size_t size) const override {
    require_within(*this, offset, size);
    bytes_.copy(out, size, offset);
  }
  void append(std::string_view bytes) override { bytes_ += bytes; }

 private:
  std::string& bytes_;
  Path path_ = "(a new delta)";
};

std::string with_model(Member member) {
  return std::move(
      member.bytes.insert(std::min(member.model_offset, member.bytes.size()), member.model->stored()));
}

}  // namespace

Member Member::of(std::string file) {
  auto model = KeyFile(medium_in(file)).key_model();
  const Slot slot = RecordFile(*medium_in(file)).model_slot();
  file.erase(slot.offset, slot.bytes).shrink_to_fit();
  return {std::move(file), slot.offset, std::move(model)};
}

void Member::drop_model() {
  if (model->empty()) return;
  std::string whole = with_model(std::exchange(*this, {}));
  const KeyFile file(medium_in(whole));
  rewrite_key_file(file, file, model, medium_in(bytes));
}

std::vector<uint64_t> write_bundle(std::map<uint64_t, Member>& members, File out) {
  constexpr uint64_t kFullBytes = 256 << 10;  // its last member keeps all of it on the disk
  std::vector<uint64_t> ids;
  auto model = KeyModel::none();
  uint64_t bytes = 0;
  uint64_t modelled_bytes = 0;
  for (const auto& [id, member] : members) {
    if (bytes >= kFullBytes + (8 * model->stored().size())) break;
    ids.push_back(id);
    bytes += member.bytes.size();
    if (member.model->empty()) continue;
    invariant(model->empty() || model->id() == member.model->id(), "a bundle has one model");
    model = member.model;
    modelled_bytes += member.bytes.size();
  }
  // Keys take nearly twice the room without it.
  if (modelled_bytes < model->stored().size()) model = KeyModel::none();
  const auto take = [&](uint64_t id) {
    Member member = std::move(members.extract(id).mapped());
    if (model->empty() || member.model_offset == 0) member.drop_model();
    return member;
  };
  if (ids.size() == 1) {
    out.write_at(0, with_model(take(ids[0])));
    return ids;
  }
  KeyFileWriter bundle(std::move(out), {}, model);
  std::string list;
  for (const uint64_t id : ids) {
    const Member member = take(id);
    bundle.add_record(Section::kOrder, member.bytes);
    list.append(bytes_of(id)).append(bytes_of(member.model_offset));
  }
  bundle.add_record(Section::kParts, list);
  bundle.finish();
  return ids;
}

std::unique_ptr<Medium> open_member(File file, uint64_t id) {
  auto medium = std::make_unique<TailedMedium>(medium_of(std::move(file)));
  const RecordFile bundle(*medium);
  if (bundle.footer().slots[list_of(Section::kMetadata)] > 0) return medium;
  const std::string record = bundle.record(list_of(Section::kParts), 0);
  ByteReader list(record);
  for (uint64_t number = 0; !list.done(); ++number) {
    const auto [member, model_offset] = take_record<std::array<uint64_t, 2>>(list);
    if (member != id) continue;
    const Slot slot = bundle.slot(list_of(Section::kOrder), number);
    const Slot model = model_offset == 0 ? Slot() : bundle.model_slot();
    const uint64_t gap = slot.offset + std::min<uint64_t>(model_offset, slot.bytes);
    const std::array<Extent, 3> extents{
        {{slot.offset, gap}, {model.offset, model.offset + model.bytes}, {gap, slot.offset + slot.bytes}}};
    return std::make_unique<TailedMedium>(std::make_unique<PartMedium>(medium->release(), extents));
  }
  fail(Fault::kCorrupt, "{} does not hold the keys that its name stands for", medium->path().string());
}

std::vector<uint64_t> member_ids(File file) {
  const TailedMedium medium(medium_of(std::move(file)));
  const RecordFile bundle(medium);
  if (bundle.footer().slots[list_of(Section::kMetadata)] > 0) return {};
  const std::string record = bundle.record(list_of(Section::kParts), 0);
  std::vector<uint64_t> ids;
  for (ByteReader list(record); !list.done();) ids.push_back(take_record<std::array<uint64_t, 2>>(list)[0]);
  return ids;
}

std::unique_ptr<Medium> medium_within(std::shared_ptr<const Medium> whole, Extent extent) {
  return std::make_unique<PartMedium>(std::move(whole), std::array<Extent, 3>{extent});
}

std::unique_ptr<Medium> medium_in(std::string& bytes) { return std::make_unique<StringMedium>(bytes); }

}  // namespace prefixsort
