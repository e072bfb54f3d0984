#include "backup/place.h"

#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "base/checksum.h"
#include "base/error.h"
#include "export/draft_folder.h"
#include "export/file_output.h"
#include "export/s3_output.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSealBytes = 24;

std::string sealed(std::string_view bytes, BackupPlace::Format format) {
  return fmt::format("PSBACK{:02}{:016x}{}", static_cast<int>(format), checksum(bytes), bytes);
}

BackupPlace::Listed listed(const std::string& name, uint64_t bytes, std::string_view version) {
  return {name, bytes, checksum(fmt::format("{} {} {}", name, bytes, version))};
}

}  // namespace

bool is_damage(const std::exception& error) {
  return fault_of(error) == Fault::kCorrupt || fault_of(error) == Fault::kMissing;
}

Error as_damage(const Error& error) {
  if (error.fault() == Fault::kCancelled || error.fault() == Fault::kUnreachable) throw Error(error);
  return {Fault::kCorrupt, error.what()};
}

BackupPlace::BackupPlace(const std::string& path, Options options) : options_(std::move(options)) {
  const DiskCall call(options_.storage);
  path_ = is_s3_url(path) ? S3Url::parse_folder(path).text() : (resolve_target(path) / "").string();
  if (!options_.roots.root_of(path_) || !options_.roots.root_of(path_ + kFiles)) options_.roots.refuse(path);
}

void BackupPlace::list(const std::string& folder, const std::function<void(const Listed&)>& take) const {
  if (is_s3_url(path_)) {
    list_objects(S3Url::parse_folder(path_ + folder), {.recursive = false}, [&](const S3Page& page) {
      for (const S3Object& object : page.objects)
        take(listed(object.url.text().substr(path_.size()), object.bytes, object.etag));
      return true;
    });
    return;
  }
  const DiskCall call(options_.storage);
  if (!fs::exists(path_ + folder)) return;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_ + folder))
    take(look_up(folder + entry.path().filename().string()));
}

BackupPlace::Listed BackupPlace::look_up(const std::string& name) const {
  if (is_s3_url(path_)) {
    const std::optional<S3Object> object = find_object(S3Url::parse(path_ + name));
    return object ? listed(name, object->bytes, object->etag) : Listed{name};
  }
  const DiskCall call(options_.storage);
  struct stat status{};
  if (::stat((path_ + name).c_str(), &status) != 0) return {name};
  if (S_ISDIR(status.st_mode)) return {.name = name, .is_folder = true};
  return listed(name, status.st_size,
                fmt::format("{} {} {} {}", status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
                            status.st_ctim.tv_sec, status.st_ctim.tv_nsec));
}

void BackupPlace::remove(const std::string& name) const {
  if (is_s3_url(path_)) return delete_object(S3Url::parse(path_ + name));
  const DiskCall call(options_.storage);
  fs::remove(path_ + name);
}

void BackupPlace::make_folders() const {
  if (is_s3_url(path_)) return;
  const DiskCall call(options_.storage);
  make_folder(Path(path_ + kFiles).parent_path());
}

void BackupPlace::sync() const {
  if (is_s3_url(path_)) return;
  const DiskCall call(options_.storage);
  sync_folder(path_ + kFiles);
  sync_folder(path_);
}

void BackupPlace::read_chunks(const std::string& name, const Take& take) const {
  const std::string path = path_ + name;
  std::optional<InputFile> file;
  std::optional<DiskCall> call;
  if (!is_s3_url(path)) {
    call.emplace(options_.storage);
    try {
      File opened = options_.roots.open(path);
      opened.drop_cache();  // which would hide what the storage has
      file = std::move(opened);
    } catch (const Error& error) {
      if (fs::exists(path)) throw Error(Fault::kDisk, error.what());  // another node may get at it
    }
  } else if (const std::optional<S3Object> object = find_object(S3Url::parse(path))) {
    file.emplace(*object).stop_by(options_.check);
  }
  if (!file) fail(Fault::kMissing, "the backup's file {} is missing", path);
  std::string chunk;
  for (uint64_t at = 0, bytes = file->size(); at < bytes; at += chunk.size()) {
    check();
    chunk.resize(std::min<uint64_t>(kChunkBytes, bytes - at));
    file->read_at(at, chunk.data(), chunk.size(), bytes);
    take(chunk);
  }
}

void BackupPlace::write_chunks(const std::string& name, uint64_t bytes, const Give& give) const {
  const Path path = path_ + name;
  std::unique_ptr<Output> out;
  if (is_s3_url(path_)) {
    out = create_object_output(S3Url::parse(path_ + name), scratch(), bytes);
  } else {
    const DiskCall call(options_.storage);
    out = create_file_output(path.parent_path(), path);
  }
  give([&](std::string_view chunk) {
    check();
    out->write(chunk);
  });
  out->finish();
}

std::string BackupPlace::read_note(const std::string& name) const {
  std::string stored;
  read_chunks(name, [&](std::string_view chunk) { stored += chunk; });
  std::string bytes = stored.substr(std::min(kSealBytes, stored.size()));
  if (sealed(bytes, Format::kFirst) != stored && sealed(bytes, Format::kSecond) != stored)
    fail(Fault::kCorrupt, "the backup's file {}{} is damaged, or of a later release", path_, name);
  return bytes;
}

void BackupPlace::write_note(const std::string& name, const std::string& bytes, Format format) const {
  write_chunks(name, bytes.size(), give_text(sealed(bytes, format)));
}

void BackupPlace::write_note_once(const std::string& name, const std::string& bytes, Format format) const {
  if (is_s3_url(path_)) {
    const S3Url url = S3Url::parse(path_ + name);
    return put_object_once(url, sealed(bytes, format), url + ".");
  }
  const std::string draft = fmt::format("{}.{:016x}", name, random_id());
  write_note(draft, bytes, format);
  const DiskCall call(options_.storage);
  // The winner may have cleared the draft away.
  if (::link((path_ + draft).c_str(), (path_ + name).c_str()) != 0 && errno != EEXIST && errno != ENOENT)
    fail(Fault::kDisk, "cannot link {}{}: {}", path_, name, describe_errno(errno));
  std::error_code cleared_later;
  fs::remove(path_ + draft, cleared_later);
}

std::string BackupPlace::name_of(const pb::BackupFile& file) {
  return fmt::format("{}{:016x}-{}-{:016x}", kFiles, file.chain(), file.number(), file.checksum());
}

std::optional<pb::BackupFile> BackupPlace::parse_name(const std::string& name) {
  std::istringstream text(name.substr(name.find('/') + 1));
  const auto next = [&](auto base) {
    uint64_t value = 0;
    (text >> base >> value).ignore();
    return value;
  };
  pb::BackupFile file;
  file.set_chain(next(std::hex));
  file.set_number(next(std::dec));
  file.set_checksum(next(std::hex));
  return name.starts_with(name_of(file)) ? std::optional(file) : std::nullopt;
}

pb::BackupFile BackupPlace::describe(uint64_t chain, uint64_t number, const Give& give) {
  pb::BackupFile file;
  file.set_chain(chain);
  file.set_number(number);
  give([&](std::string_view chunk) {
    invariant(file.bytes() % kChunkBytes == 0, "only the last chunk is short");
    file.set_checksum(checksum(chunk, file.checksum()));
    file.set_bytes(file.bytes() + chunk.size());
  });
  return file;
}

BackupPlace::Give BackupPlace::give_text(std::string_view bytes) {
  return [bytes](const Take& take) {
    for (size_t at = 0; at < bytes.size(); at += kChunkBytes) take(bytes.substr(at, kChunkBytes));
  };
}

namespace {

bool passes_unchanged(const pb::BackupFile& file, const BackupPlace::Give& give,
                      const BackupPlace::Take& take) {
  const pb::BackupFile passed = BackupPlace::describe(0, 0, [&](const BackupPlace::Take& add) {
    give([&](std::string_view chunk) {
      add(chunk);
      take(chunk);
    });
  });
  return passed.checksum() == file.checksum() && passed.bytes() == file.bytes();
}

}  // namespace

void BackupPlace::write(const pb::BackupFile& file, const Give& give) const {
  write_chunks(name_of(file), file.bytes(), [&](const Take& take) {
    if (!passes_unchanged(file, give, take)) fail(Fault::kDisk, "{} changed a draft", scratch().string());
  });
}

void BackupPlace::read(const pb::BackupFile& file, const Take& take) const {
  if (!passes_unchanged(file, std::bind_front(&BackupPlace::read_chunks, this, name_of(file)), take))
    fail(Fault::kCorrupt, "the backup's file {}{} is damaged", path_, name_of(file));
}

std::string BackupPlace::read(const pb::BackupFile& file) const {
  std::string bytes;
  read(file, [&](std::string_view chunk) { bytes += chunk; });
  return bytes;
}

}  // namespace prefixsort
