package org.rouse.sequences;

import java.io.StringWriter;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Outcomes as the JUnit XML that build servers read, with a suite for each file. */
public final class JunitReport {
    private JunitReport() {}

    public static String of(List<TestOutcome> outcomes) {
        StringWriter text = new StringWriter();
        try {
            XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
            xml.writeStartDocument("UTF-8", "1.0");
            open(xml, "testsuites", "rouse test", outcomes);
            for (List<TestOutcome> ofFile : outcomes.stream()
                    .collect(Collectors.groupingBy(TestOutcome::file, TreeMap::new, Collectors.toList()))
                    .values()) {
                open(xml, "testsuite", ofFile.get(0).file(), ofFile);
                for (TestOutcome outcome : ofFile) {
                    write(xml, outcome);
                }
                xml.writeEndElement();
            }
            xml.writeEndDocument();
            xml.close();
        } catch (XMLStreamException e) {
            throw new IllegalStateException("the report could not be put as XML", e);
        }
        return text + "\n";
    }

    private static void open(XMLStreamWriter xml, String element, String name, List<TestOutcome> outcomes)
            throws XMLStreamException {
        xml.writeCharacters("\n");
        xml.writeStartElement(element);
        xml.writeAttribute("name", legal(name));
        xml.writeAttribute("tests", String.valueOf(outcomes.size()));
        xml.writeAttribute(
                "failures",
                String.valueOf(
                        outcomes.stream().filter(outcome -> !outcome.passed()).count()));
    }

    private static void write(XMLStreamWriter xml, TestOutcome outcome) throws XMLStreamException {
        xml.writeCharacters("\n");
        xml.writeStartElement("testcase");
        xml.writeAttribute("classname", legal(outcome.file()));
        xml.writeAttribute("name", legal(outcome.name()));
        if (!outcome.passed()) {
            xml.writeStartElement("failure");
            xml.writeAttribute("message", legal("line " + outcome.line() + ": " + outcome.failure()));
            xml.writeCharacters(legal(String.join("\n", outcome.timeline())));
            xml.writeEndElement();
        }
        xml.writeEndElement();
    }

    /** XML has no way to write most control characters. */
    private static String legal(String text) {
        return text.replaceAll("[\\p{Cntrl}\\uFFFE\\uFFFF&&[^\\n\\t]]", "?");
    }
}
