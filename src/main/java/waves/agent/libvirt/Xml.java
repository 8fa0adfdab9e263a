package waves.agent.libvirt;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.XMLConstants;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;

/** Reads libvirt's documents. */
final class Xml {
  /**
   * libvirt reads 256 levels, and prints more: a snapshot's record holds a whole definition. Java
   * stops at 100 by default, and each backing image is a level.
   */
  private static final int MOST_LEVELS = 512;

  private static final CharMatcher PLAIN_NAME =
      CharMatcher.inRange('a', 'z').or(CharMatcher.inRange('A', 'Z')).or(CharMatcher.is('_'));

  /** To make a parser takes longer than to parse a definition. */
  private static final Queue<DocumentBuilder> IDLE_PARSERS = new ArrayBlockingQueue<>(4);

  private Xml() {}

  static Element parse(String xml) throws IOException {
    try {
      DocumentBuilder parser =
          IDLE_PARSERS.poll() instanceof DocumentBuilder idle ? idle : newParser();
      Element root = parser.parse(new InputSource(new StringReader(xml))).getDocumentElement();
      var _ = IDLE_PARSERS.offer(parser);
      return root;
    } catch (ParserConfigurationException | SAXException e) {
      throw new IOException("libvirt's XML cannot be read: " + e.getMessage(), e);
    }
  }

  private static DocumentBuilder newParser() throws ParserConfigurationException {
    var factory = DocumentBuilderFactory.newDefaultInstance();
    factory.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
    factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
    factory.setAttribute("jdk.xml.maxElementDepth", MOST_LEVELS);
    factory.setNamespaceAware(true);
    return factory.newDocumentBuilder();
  }

  static String print(Element root) throws IOException {
    var text = new StringWriter();
    try {
      TransformerFactory.newDefaultInstance()
          .newTransformer()
          .transform(new DOMSource(root), new StreamResult(text));
    } catch (TransformerException e) {
      throw new IOException(e);
    }
    return text.toString();
  }

  /** Empty if there is no such child. */
  static String text(@Nullable Element parent, String name) {
    Element child = child(parent, name);
    return child == null ? "" : child.getTextContent();
  }

  /** An attribute of a child, or empty if there is no such child or attribute. */
  static String attribute(@Nullable Element parent, String name, String attribute) {
    Element child = child(parent, name);
    return child == null ? "" : child.getAttribute(attribute);
  }

  /** All that a domain holds at any depth, but for its owner's metadata. */
  static List<Element> descendants(Element parent) {
    return children(parent, "(?!metadata$).*").stream()
        .flatMap(child -> Stream.concat(Stream.of(child), descendants(child).stream()))
        .toList();
  }

  static UUID uuid(Element domain) throws IOException {
    try {
      return UUID.fromString(text(domain, "uuid"));
    } catch (IllegalArgumentException e) {
      throw new IOException("the guest's definition has no UUID", e);
    }
  }

  static @Nullable Element child(@Nullable Element parent, String name) {
    return children(parent, name).stream().findFirst().orElse(null);
  }

  static List<Element> children(@Nullable Element parent, String namePattern) {
    Predicate<String> isWanted =
        PLAIN_NAME.matchesAllOf(namePattern)
            ? namePattern::equals
            : Pattern.compile(namePattern).asMatchPredicate();
    return Stream.iterate(
            parent == null ? null : parent.getFirstChild(), Objects::nonNull, Node::getNextSibling)
        .filter(node -> node instanceof Element && isWanted.test(node.getNodeName()))
        .map(Element.class::cast)
        .toList();
  }
}
