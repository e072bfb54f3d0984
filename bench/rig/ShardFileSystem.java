import java.io.IOException;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;

/**
 * The local file system, but a file in the folder nK belongs to the host nK. Spark is told so, as HDFS
 * would tell it, and a read from any other host fails: the nodes share a disk here, and real ones do not.
 */
public class ShardFileSystem extends LocalFileSystem {
  public ShardFileSystem() {
    super(new WithoutChmod());
    setVerifyChecksum(false);
    setWriteChecksum(false);
  }

  @Override
  public BlockLocation[] getFileBlockLocations(FileStatus file, long start, long length) {
    String[] owner = {file.getPath().getParent().getName()};
    return new BlockLocation[] {new BlockLocation(owner, owner, 0, file.getLen())};
  }

  @Override
  public FSDataInputStream open(Path path, int bufferSize) throws IOException {
    String host = System.getenv("SPARK_LOCAL_HOSTNAME");
    if (!path.getParent().getName().equals(host)) throw new IOException(path + " is not on " + host);
    return super.open(path, bufferSize);
  }

  /** Without its native library, Hadoop would start a process for each file that it writes. */
  private static class WithoutChmod extends RawLocalFileSystem {
    @Override
    public void setPermission(Path path, FsPermission permission) {}
  }
}
