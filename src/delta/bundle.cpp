#include "delta/bundle.h"

#include "format/record_file.h"

namespace prefixsort {

using namespace key_file_layout;

namespace {

void require_within(const Medium& medium, uint64_t offset, size_t size) {
  if (offset > medium.size() || size > medium.size() - offset)
    fail(Fault::kCorrupt, "{} is cut short", medium.path().string());
}

class PartMedium : public Medium {
 public:
  PartMedium(std::shared_ptr<const Medium> whole, Extent extent)
      : whole_(std::move(whole)), extent_(extent) {}

  const Path& path() const override { return whole_->path(); }
  uint64_t size() const override { return extent_.end - extent_.begin; }
  void read_at(uint64_t offset, char* out, size_t size) const override {
    require_within(*this, offset, size);
    whole_->read_at(extent_.begin + offset, out, size);
  }
  void append(std::string_view /*bytes*/) override { invariant(false, "a part is only read"); }

 private:
  std::shared_ptr<const Medium> whole_;
  Extent extent_;
};

// A key file ends with all that opening it takes, which would be a dozen small reads.
class TailedMedium : public Medium {
 public:
  explicit TailedMedium(std::unique_ptr<Medium> whole) : whole_(std::move(whole)), size_(whole_->size()) {
    tail_.resize(std::min(size_, kHeldTailBytes));
    whole_->read_at(size_ - tail_.size(), tail_.data(), tail_.size());
  }

  const Path& path() const override { return whole_->path(); }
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

}  // namespace

void write_bundle(const std::map<uint64_t, std::string>& members, File out) {
  if (members.size() == 1) return out.write_at(0, members.begin()->second);
  KeyFileWriter bundle(std::move(out), {}, KeyModel::none());
  std::string ids;
  for (const auto& [id, member] : members) {
    bundle.add_record(Section::kOrder, member);
    ids += bytes_of(id);
  }
  bundle.add_record(Section::kParts, ids);
  bundle.finish();
}

std::unique_ptr<Medium> open_member(File file, uint64_t id) {
  auto medium = std::make_unique<TailedMedium>(medium_of(std::move(file)));
  const RecordFile bundle(*medium);
  if (bundle.footer().slots[list_of(Section::kMetadata)] > 0) return medium;
  const std::string record = bundle.record(list_of(Section::kParts), 0);
  ByteReader ids(record);
  for (uint64_t number = 0; !ids.done(); ++number) {
    if (take_record<uint64_t>(ids) != id) continue;
    const Slot slot = bundle.slot(list_of(Section::kOrder), number);
    return std::make_unique<TailedMedium>(
        medium_within(medium->release(), {slot.offset, slot.offset + slot.bytes}));
  }
  fail(Fault::kCorrupt, "{} does not hold the keys that its name stands for", medium->path().string());
}

std::unique_ptr<Medium> medium_within(std::shared_ptr<const Medium> whole, Extent extent) {
  return std::make_unique<PartMedium>(std::move(whole), extent);
}

std::unique_ptr<Medium> medium_in(std::string& bytes) { return std::make_unique<StringMedium>(bytes); }

}  // namespace prefixsort
